# Wide rows, and a lease for folding

**Problem.** Every limit on a file, a page or a batch was a number of rows. With 1,300 rows a second of 3 kB and no fault at all, a cluster of
twelve nodes on two cores stopped for good. Small files were merged until they had 100,000 rows, which is hundreds of megabytes. The leading
sequencer missed its deadline while it sent one, the standby took over and began the same fold, and what each had written could be swept only after a
later fold was published. On 32 cores the same load kept its leader, though a sequencer reached 1.7 GB.

## One measure for narrow and wide rows

| option | |
| --- | --- |
| A limit in bytes in place of each limit in rows | The cost of narrow rows follows their number, so every limit would have had to be tuned again. |
| A second limit beside each | Twice the counters in the pacing of input, which is intricate already. |
| **A weight: rows, or bytes over 256 if that is more** | One number, and rows of up to 256 bytes are divided exactly as before. |

Files use an estimate of their encoded size instead: long strings in full, and a quarter of the rest. A limit on their size in memory would have
had either to make the files of narrow rows smaller and more numerous, or to leave those of wide rows at 64 MiB.

A page of an arrangement is packed first and divided if it proves too large. Dividing by the rows' lengths beforehand would store a long
string that 2,000 rows share once in each of a hundred pages. Wide rows are therefore packed twice.

## A fold that outlives a change of leader

| option | |
| --- | --- |
| Publish small folds | A fold that starts behind leaves out what has expired by the head, so it cannot stop short of the head. |
| The sequencer that is folding keeps taking the lead back | One that is slow, or cannot reach the stores, would never let go. |
| **A lease in each tick, which doubles for a sequencer that has lost one** | A dead holder is replaced in 3 s, and a living one gets long enough in the end. |

The lease's epoch is in each blob's name, and a tick publishes only a fold of the present epoch. That makes an abandoned attempt garbage by a fact in
the log, with no timeout, so a sweep stays safe from a process that was paused. It takes a tick to begin an epoch, so a fold's large files leave
half of the disk's reserve free. The fold also has a thread of its own, since a blob is copied and checksummed once for each store.

## A full disk

Under `serve` a checkpoint that failed for lack of room kept the log pinned for ten minutes, and so kept the disk full. On a disk of 300 MB with a
retention of 60 s, no row was taken from 60 s until a restart at 141 s. A cell that computes everything now gives up its pin at once, and input
resumed at about 80 s.

**Wrong guess.** We took it that a checkpoint older than the log would be passed over. The check read only the checkpoint's tick, and ticks are deleted a
file at a time, long after their segments. The server loaded such a checkpoint and exited. The check now asks where the log starts.

## Result

One run each, on a machine that was very busy. *Before* is a release build, and *after* a development build, which took in rows more slowly.

| | before | after |
| --- | --- | --- |
| Rows of 3 kB on two cores: rows acknowledged | 98,568 by 82 s, and then none | 342,990 in 300 s |
| folds in the first 180 s | 3 | 18 |
| times that a sequencer took the lead | 37 | 3 |
| `tables/` on a store of 2,000 MB | 1,715 MB | 622 MB |
| a sequencer's peak memory | 960 MB | 267 MB |
| 3 GB of rows of 50 kB into `serve --memory 512MiB`: peak memory | 4,710 MB | 182 MB |

**Still open.** The speed of narrow rows was not measured again. A view's content is one update in its feed, and is encoded whole, though it travels in
pieces. A lookup that is not made in pieces returns all that it finds. A large table of wide rows whose keys are updated at random is rewritten whole
for every 128 MiB of changes.
