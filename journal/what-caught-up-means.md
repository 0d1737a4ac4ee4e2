# Every node said "caught up" while acknowledged rows were being lost

**Problem.** "Caught up" is meant to say that the cluster could lose another node. A review found two cases where it did not.

- For one read, all three stores had no file descriptors. Each struck the file from its inventory, since it did so on any error. A store
  judged what it lacked by the other stores' inventories, so none lacked it. Replacing the stores one at a time, as documented, took the
  copies from three to none.
- A worker whose disk was too small never completed a checkpoint. It counted as caught up, and had no series in
  `deltaflow_checkpoint_age_seconds`, so no alert could fire.

**How we knew.** The fault `failed-reads` was written from the first case. Against the old build it lost a segment with both of the two
seeds tried. With the old rule put back, the simulation's `FailingReads` lost one in schedule 27.

## Stores

| option | what it leaves |
| --- | --- |
| strike only a copy that is missing or fails its checksum | A copy on a bad sector stays listed and is never replaced. A file that every store has lost is still lacked by nobody. |
| judge only by what the log needs | A segment that is confirmed and not yet admitted, or a fold that is not yet published, is in no tick. A store emptied just then would skip it, and the next tick would need it with one copy left. |
| both, and read again whatever failed to be read | A store needs two witnesses in order to say that it has caught up. It reads each tick and each manifest once. |

**Choice.** The third. A copy whose read failed stays listed, since it may be the only one. The next repair reads it again, and replaces it if
that fails too. Until then the store has not caught up.

Whether a store may *deny* having a blob still depends on its peers' lists alone. Our first plan made that depend on the log too. But the
manifest is itself a blob, and a reader tells a swept blob from an outage by two denials. And if a needed blob were truly gone, no store would
ever deny it, so readers would wait for ever where they should report the loss.

## Other places where an error was taken for absence

| place | what followed | now |
| --- | --- | --- |
| the local log's `count` file could not be read | a damaged last tick was taken for a torn one, and overwritten | the log does not open |
| `exists()` on the local log's folders | a log that had lost its ticks could open as a new one | an error |
| `exists()` on `cluster.toml` and on certificates | a new cluster's roster, or new certificates, would be made in their place | an error |
| `exists()` on an etcd member's folder | the old disk would be kept under a new identity | it tries again |
| one witness did not answer an etcd member's check | the member had caught up, whatever the other two said, and even if none answered | two must answer, and all that answer must have caught up |

These were read and left alone. A witness's ledger is taken for empty only if it is not found. A bucket reports a blob as missing only on
"not found". A sweep deletes only what it listed and the published manifest rules out, so a failed listing deletes less. A checkpoint that
can't be listed or read is passed over, and later deleted: it can be recomputed, and waiting for it would keep a cell down.

## Workers

A squad has caught up once each process of its two cells has a checkpoint on its own disk, saved or restored from there, and its last
attempt to save did not fail. A restored checkpoint counts because a view that lags can put off the next one for minutes. The first
checkpoint is now taken after 1 s, where it was 5 s, since `cluster up` waits for it.

With no checkpoint the age is `+Inf`. We considered the time since the cell was founded, but that starts again with each cell, so a
worker whose cells keep ending would never reach the alert's threshold.

## A process that is exiting

`cluster up` took a killed process that was still giving back its memory for a living one. It now waits for a process that has `SIGKILL` pending
or has begun to exit. Starting again whatever dies during the wait would have covered more, but would also hide a crash from the operator.
