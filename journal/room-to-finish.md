# Compacting with little room, or far behind

## The problem

A snapshot was all or nothing, and a replaced file stays for 70 s. So a purge (operator-03) or a pile of deferred changes (disks-07) needed room for a second table, and without it
every attempt failed. Only a new snapshot let older ones go, so a failure also kept the room that would have cured it.

A compactor learned that its snapshot was published by reading that tick in order. One that trailed by five minutes therefore compacted five minutes of log between two snapshots, while input waited for the next (K42).

## What was chosen

- After a full disk, each snapshot rewrites as many single files as fit. The usual path is unchanged.
- An unfinished purge is kept in the manifest with the files that it has yet to clean, and readers leave its rows out. Its condition is thus stored for as long as its rows are. A backup waits for it.
- A compactor that lacked room first publishes the last snapshot again, without the earlier ones that have become too old.
- A compactor that trails asks the latest tick about its snapshot, and publishes after each 10 s of work.
- The room that a snapshot makes for input is given out evenly. In the unit test's model, the longest stop fell from 14 s to 7.

The eighth of a day that showed K42 took 28 machines, which we did not have. stress-04 stands in for it: the lag was 8 to 9 s after 450 s and 68 million rows.

## What was rejected, by reasoning alone

- Cleaning the files of a snapshot from before the purge's tick needs no new field. But replicas that start from it would report other changes than those that do not.
- Applying the oldest changes first rewrites the whole table for each step. Taking from each file the keys of all later changes writes the table once.

## Costs

None was measured. Piecemeal rewriting reads every file of changes once for each earlier file. Until it ends, DuckDB lacks the rows whose replacements are still deferred.
