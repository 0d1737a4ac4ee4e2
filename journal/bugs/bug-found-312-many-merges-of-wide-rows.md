# Hundreds of views each held a merge of wide rows

**How it showed.** Under 200 views with `max()`, one upsert of 3 MB once gave 503 for over 40 s. Two shapes of it show that again, with `--memory 512MiB`.

| the upsert replaces | the views must work through | they catch up after | peak |
| --- | --- | --- | --- |
| 100,000 narrow rows | 40 million changes, to about 1 GB of state | 90 s | 470 MiB |
| 3 rows of 1 MB | 1.2 GB of changes, which are their output too | 50 to 70 s | 690 to 790 MiB |

**Cause.** The wait is overload, which promise 5 allows. Each view computes its own copy of every value, and profiles showed no repeated work. The time goes on spilling, on
merging what was spilled, and on page faults, since a process near its budget gives freed memory back at once. With 8 GiB the first shape takes 21 s, and with 50 views the second takes 20 s.

The second peak breaks promise 7. The collector merges the views' large changes in turns. A merge holds a block of each input and of its output between turns, and a block has
at least one row, so 200 merges held hundreds of megabytes.

**Fix.** Once sorters hold a sixteenth of the budget, the merges under way go on, and no other begins (`crates/dataflow/src/collector/output.rs`). The second shape now peaks at 503 MiB, and is no faster.

**Test.** `only_a_few_views_of_wide_rows_are_in_the_middle_of_a_merge_at_once` in `crates/dataflow/src/collector/output.rs`.

**Cost.** While the memory is full of merges, another view whose changes need one waits for some of them to end. Views with small changes never wait.

**Review.** This was first only read. A view's times still leave in order, a merge that has begun is never made to wait, and one view goes ahead if all are waiting. So the fix can delay a change, but cannot alter it or hold it for ever.
It was later run with another shape. Under 256 MiB, 200 views with a grouped `min()` took an insert and then an upsert of three rows of 900 kB, followed by a kill and a restart. The peak was 140 MiB, and the eleven views that were read were right.
