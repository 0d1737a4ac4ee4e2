# Totals that outlive their rows

**Problem.** Marrow keeps scans for eight hours, and wants hourly totals for a year. Every view is a function of the log, which is why any state may be thrown away.
A total whose scans have expired is a function of nothing, so it is data that must never be lost. A reader also wants old and live hours in one relation.

**Options.**

| option | what speaks against it |
| --- | --- |
| A view that ignores expiry | Its checkpoint becomes the only copy. Checkpoints are on one disk, are skipped when damaged, and are not in backups. |
| Compaction folds expiring rows into totals | The log would have to run queries, and the totals would have no stamp at which replicas could all see them. |
| A sink appends the rows of an `EMIT FINAL` view to a table | An outage of an hour takes a window from unsealed to expiring in one tick, so it never appears. After eight hours, seven windows are lost. |
| A sink mirrors the open windows too | Only the last second before an outage is lost, but that is still wrong, and every change to the view is written to the log. |
| Expiry waits for the sink | It is exact, but `retention` no longer means what it says for the other 599 views, and a stalled sink fills the workers' memory. |
| A sink appends sealed windows, and the log's files keep the rows until it has | It needs a second way to compute the windows that the view has lost. |

**Choice.** The last. The sink's offset is the start of the next window. It is committed with the windows' rows, under the lease and the fencing that sources have. The compactor
discards no row at or after that offset. Replicas already ignore expired rows in the files, so no view notices. A snapshot thus always holds, for each window, either its total or
all of its rows, and a backup is a snapshot.

The sink reads the view as of the last moment at which the next window was whole, or the present if that is earlier. After an outage of the log that moment is within the outage,
where the view is as it was at the last tick, and a view keeps a minute of *running* time. So the commonest long outage costs no recomputation. Otherwise the gateway streams the
kept rows through the view's plan, in the engine that `VERIFY` uses, without storing them.

**Reading both.** The offset is also a row in a table, written at the same stamp. A plain view takes the archive, and the live windows from that offset on, so at each time it
has each window once. While the next window is expiring there is no right answer to give, and promise 5 forbids a wrong one. The view then has an error, which is retracted when the
sink has caught up, like any error in a row.

**How we know.** `testing/program/cluster/archives.rs` keeps 20 s of scans, and compares every answer of that view with the acknowledged scans. It kills each gateway, stops the
cluster for longer than the retention and empties every worker's disk, pauses the sink until its rows have expired, raises the retention, and restores a backup into another shape.
Two planted bugs show that the tests notice rows that are discarded too soon, and rows that return.

**Cost.** On `deltaflow serve` with two workers and a development build, 20 million expired scans of three columns became 3,600 totals in 1.6 s of CPU, or 12 million rows a
core-second, and resident memory did not rise. That is one run on a busy machine. By arithmetic, Marrow's 11.5 billion scans would take about 16 minutes.

**Not built.** A view that groups by `date_trunc` cannot be archived, since only `TUMBLE` and `HOP` are known to stop changing. The recomputation runs on one core of one gateway.
