# Keeping key tables within the budget

**Problem.** A [key table](key-table-by-hash.md) and its undo log cannot leave memory. To be the default, a table that grows without bound, or whose reader lags for an hour, must neither pass `--memory` nor have a view suspended.

## The options

| option | why, or why not |
| --- | --- |
| Evict cold blocks of slots | It would keep the gain where old keys are idle. But a block has about 100 KB, and keys that are all live would read and write one for each probe. The index, the strings and the log would each need a way of their own. Not built. |
| Make the table a cache in front of its image | Every probe for an absent key would go on to the runs, and each reader would have to add the two. Not built. |
| **Turn the table into runs** (chosen) | Runs already spill, and every reader of them exists. An outgrown table is then no worse than it was before key tables. |

## How

**The old table serves the old times.** Its rows are inserted into new runs as changes at the time of its last change. Each reader then has a reader of both, and chooses by the time that it is asked for.
So no undo log is translated, and a snapshot on another thread never learns of the change. The old table stops growing, and is freed with its last reader.

We first meant to restore the runs from an image, between two times. That fails twice. One time may be a whole load, which must be able to give way in its middle. And a restore hides the rows that expire at its time,
whose retractions a top 1 may not have been given yet.

**The largest go first.** The tables of a process share two fifths of the budget less 96 MiB, which keeps them below the half at which a burst has rows refused. A table gives way when it is larger than the room that is left.
With a test of the sum alone, a dimension that happened to be written next would have gone too. A table of less than an eighth of an even share never goes, so the sum can pass the share by an eighth, and by each table's last batch.

**A restart reserves first.** Workers fill their tables at once, so all could reach the share together and all give up. Each reserves the size of its runs before it reads them.
An image that stays in runs has its pages' indexes read back, since an image is saved without them and each probe would otherwise read a page of every run.

A key that had no row takes 20 bytes of the undo log, where it took a whole row. Otherwise a load would have had its table give way because of the second that lookups keep.

## Checks

A model test turns tables into runs at random sizes and in the middle of times, while readers of every earlier time read, detach and save images. At half of the starts of a replica the oracle has tables give way at 0 to 5,000 rows.

## What is left

- The change is one way until a restart. A view that lags for long, or one key of over 1 KiB, costs a table its speed for good.
- The table takes no changes while it is copied, so its views wait for a scan of it. We did not time that. By the cost of an image it is some tenths of a second for each million rows of a worker.
- A table that is no longer written never gives way.
