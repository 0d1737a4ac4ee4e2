# A rebuild waited for ever for the room that its own dead checkpoints held

**Found by** taking the excuse for a replica that waits out of `filling_disk.py`.

**How it showed.** The disk filled 0.2 s after a `PURGE REBUILD`. The replica logged that its rows fit neither in memory nor on disk, and no view answered for the 200 s that the test allows.
Of the 1,157 MiB in the data folder, 772 were two checkpoints that the same replica had just skipped as being of an earlier build. Nothing was lost.

The script had excused this since 57d146e6, on the guess that the filling had taken the room of the table's old files. That can happen, but was not checked.

**Cause.** A process that starts from no checkpoint decided only once, at its start, whether its old checkpoints were in the way. If the disk had room then, they stayed until its own first checkpoint, which a replica that waits never takes.

**Fix.** The process keeps looking until the folder has another checkpoint, and deletes the old ones as soon as the disk is down to its reserve (`crates/cluster/src/replica/opening.rs`).
It does not start again for that. With its spilled files gone it would find room, keep the checkpoints, and fill the disk once more.

**Test.** `filling_disk.py` now gives back only the room that the filling took from the table, and then requires the view. Whether the disk fills between the start and the end of the rebuild is a race there.
With a pause of 0.2 s before the filling, the script failed without the fix, and passes with it.
