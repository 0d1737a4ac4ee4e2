# The errors of a hundred or more views overran the budget

**This bug is partly fixed.**

**How it showed.** It is a sibling of [found-93](bug-found-93-errors-of-many-views.md). Every view cast a text column to an integer, and every row of every batch raised a different error in each.
Most of the views were suspended, but the process passed its budget first. These peaks were measured on a busy machine, with debug builds after the fix and mostly release builds before it.

| `--memory` | views | rows in a batch | peak before | peak after |
| --- | --- | --- | --- | --- |
| 256 MiB | 100 | 5,000 of 20 bytes or less | 318 and 329 MiB | 208 to 230 MiB, in four runs |
| 256 MiB | 100 | 100,000 of 20 bytes or less | not measured | 212 MiB |
| 256 MiB | 400 | 2,000 of 20 bytes or less | not measured | 209 MiB |
| 256 MiB | 1,000 | 100 of 400 bytes | 557 MiB | 242 MiB |
| 512 MiB | 1,000 | 500 of 400 bytes | 738 MiB | 494 MiB |
| 256 MiB | 1,000 | 500 of 400 bytes | 485 MiB, after half of the batches | **356 MiB** |
| 256 MiB | 1 | 20,000 of 20 bytes or less | 254 MiB | 178 MiB |

**Cause.** We sampled the allocations of the first case. At a peak of 315 MiB, 256 MiB were in use. The views' feeds held 141 MiB of errors, their counts took 10 MiB, and 36 MiB awaited reporting in the collector.
The feeds were meant to hold two copies of 32 MiB. But a view that failed was no longer counted, although its feed keeps its errors until the log has suspended it, a second or more later. So each failure made room that
did not exist, and the other views filled it. In the collector, each view could have 256 KiB at each time, however many views and times were under way.

**Fix.**

- The errors of a failed view count until it has been suspended (`crates/cluster/src/replica/held_errors.rs`). There is no room once they bring the sum to a quarter over the limit, or once the process is over its budget
  and errors take a quarter of the limit. A view that gains more than [its share](bug-found-651-flood-suspends-a-bystander.md), which is at least 16 KiB, while there is no room fails, and is given neither that time nor any later one.
- The errors that await reporting share a 64th of the budget, and the rest go to disk. They are decoded for a few views at a time (`crates/dataflow/src/collector/output.rs`). This suspends no view.
- A feed adds up errors in place. It used to build a tree with a further copy of each.
- Two replicas that both have too many errors need not fail the same views (`crates/cluster/src/replica/trouble.rs`). Each suspends its own in the log, so both stop them at the same tick.

**Wrong guesses.** We had blamed the collector first, but the feeds held four times as much. The fix at first lacked its last part, and in a cluster each replica then resigned in turn, since it alone had failed some view.

**Tests.** `errors_of_failed_views_count_until_the_log_suspends_them_but_a_view_with_few_goes_on`, `errors_of_many_views_wait_on_disk_and_come_back_whole_a_view_at_a_time` and
`replicas_that_are_both_full_of_errors_need_not_fail_the_same_views`, beside the three files named above.

**Cost.** A flood of errors suspends more views than it did, and which ones depends on timing. A view that gains about two hundred errors during another's flood can be among them.
Errors may be written to disk and read back. While the disk is full they stay in memory, where only the earlier limit of 256 KiB for each view and time bounds them.

**What remains.** A thousand views take 228 MiB of a budget of 256 MiB under that load even if they raise no error. With errors, the process passes its budget and goes on growing for tens of seconds, until the suspensions
take effect. In a second run it had reached 302 MiB when we sampled it. The feeds held only 16 MiB of errors by then. The largest item was 26 MiB of the arrangements' directories of runs, and 77 MiB were not in use
but had not been given back. So a lower limit on errors would not close the gap. `testing/known_issues/found/found-580-errors-of-hundreds-of-views.py` now shows it.

**Review.** Subscribers of four views and a live query added up their rows and errors at every change, while ad-hoc queries read the broken views, 30 other views were flooded, and views were created, dropped, suspended and resumed.
That ran on one process and on two shards, with three kills each, and once with a full disk for spilling. No broken view answered as if it were sound, and no sum was wrong. It found two bugs, which are fixed:
[found-650](bug-found-650-checkpoint-loses-changes-that-spilled.md), which is older than this fix, and [found-651](bug-found-651-flood-suspends-a-bystander.md), which came with it. A limited token's live queries did not get a view suspended, since their errors are rows.
When the spill file was damaged amid the flood, `serve` ended with "spilled state is damaged", as it does for any spilled state. The build before the fix ran on in the same case.
The reproductions of memory-07 and memory-08 passed. With both further fixes, the first case above peaked at 202 and 203 MiB.

**Tried in 0.4.0.** (K45) Nothing was aimed at the errors. Workers share the nodes of plans, views are weighed before they are created, and input is slowed sooner. The case peaks at 277 to 285 MiB, where 281 are allowed.

**Tried again.** The room for errors now shrinks as the process nears its limit, which took the feeds from 21 MiB to 3 (`the_room_for_errors_shrinks_as_the_process_nears_its_limit`). The case peaks at 273 to 283 MiB, and 62 more with the program's file.
The idle views take 175. The rest is the directories of the failed rows, pages and queues, at 12 to 17 MiB each, and 63 MiB of slack. Counting operators as state that cannot spill would suspend these views sooner, but by our estimate also Marrow's in 512 MiB.
