# Saving a key table

## The problem

Random updates dirty every block of a [key table](key-table.md) within seconds, so a checkpoint cannot save dirty blocks. It must write in proportion to the changes, a restart must not read much more than the table,
and no tick may pay for it. An image must also be read with no table behind it, by rescaling and by a backfill's saved sources, and by a process that has key tables off.

## The options

| option | why, or why not |
| --- | --- |
| Copied blocks of slots and a journal of new rows, as in the spike | It needs its own pieces, loader, leases and scan. Blocks hold ids, so the other path could not restore them. Not built. |
| Runs: a whole copy now and then, and each tick's changes as its journal | There is no new format. But the worker packs every change, a busy key is written once a tick, and each copy is a burst of the table's size. Not built. |
| **Runs that the checkpoint's thread makes from a snapshot** (chosen) | The worker keeps only the key columns of its writes. A changed key is written once for each checkpoint. For each row that is superseded, one row is copied by a sweep that circles through the ranks, and a run is dropped when the sweep has gone round since. |

A unique format already lets the newest run decide a key's row, so copies are ordinary replacements. Saving, transfer, checksums and leases are unchanged.
Once the noted changes number more than half of the table's keys, they are forgotten and the next image is a whole copy, which then costs no more than twice the changes.

## The figures

With 4 million keys and an image after every 100 ticks of 20,000 rows, over three seeds on the crowded machine of [the first entry](key-table.md):

| | |
| --- | --- |
| CPU of the checkpoint's thread, for an update | 420 to 480 ns |
| the worker's update, with images and without | 1,010 to 1,140 ns, and 1,030 to 1,170 |
| written for an update | 27.1 bytes, where a packed row has about 20 |
| the last image | 7 runs and 36.6 bytes a key, or 1.8 times one copy |

An image can reach three times the table, just before the sweep first passes a whole copy. Small runs are merged, so that a table with a trickle of changes has a logarithm of them.

## What went wrong

- **Saved pages left memory, but their indexes did not.** A run keeps each page's index, which took 11.5 bytes a key beside the table's 28. An image's runs now have no indexes, in memory or in the checkpoint.
  The price is that a lookup in such a run reads the page that could have the key. That happens only to a backfill's sources after a restart, and to a checkpoint that is restored with key tables off, until its runs are merged. It was not timed.
- **A deletion first had a null in the column that rows expire by.** Readers took it to have expired and skipped it, so a row that was deleted early would have come back. It now has the greatest time, and a test covers it.
- Evicting a saved page out of turn left it among the budget's candidates, where it would have counted as a failure and stopped eviction. Such a page now counts as freeing nothing.
