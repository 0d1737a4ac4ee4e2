# Marrow's views overran a budget of 512 MiB

**How it showed.** At 50,000 scans a second under `--memory 512MiB`, the process peaked at 627 to 745 MiB, where 563 are allowed.

**Cause.** A sampling heap profile at a peak of 632 MiB found about 420 live. Of those, 200 were the views' last minute of changes, and 50 were directories and indexes.
The other 210 MiB were resident but not allocated, and 180 still were without huge pages. In two runs that fell behind, ticks and open connections held 50 to 65 MiB as well.

The last resort held back input only if state that cannot spill took a sixth of the budget. Here it took less, so the process grew by 4 MiB a second with nothing refused.

**What did not suffice.** The history spills, [small budgets have no huge pages](bug-found-94-huge-pages-under-a-small-budget.md), and the queues shrink while the process is over its budget.
Runs of a development build on a busy machine then peaked at 529 to 646 MiB.

**Fix.** A replica that has a process a twentieth over its budget asks for light input only, whatever the cause (`crates/cluster/src/replica/overrun.rs`). It does so for 12 s more, since
a burst of 50 MiB comes every 10 s. If 90 s of that do not help, input has no part in the overrun, and only further growth slows it again. Runs peaked at 506 to 541 MiB.
So that eviction comes first, the pages' minimum now stays low for up to eight minutes after a burst has passed the budget. In 1 GiB the same load was not slowed in a run of eight minutes, which peaked at 1,000 MiB.

**Test.** `heavy_input_is_slowed_while_memory_that_is_not_state_overruns_the_budget` in `testing/program/api/ingest.rs`, and the tests in `crates/cluster/src/replica/overrun.rs`.

**Cost.** In 512 MiB, about a third of Marrow's 50,000 scans a second are admitted once the history has filled. One burst beyond the line holds back bulk loads for 12 s.
A replica is spared only if the shard's other replica is over its budget too, as with all backpressure.

**Review.** Connections held a process at 338 MiB of 256 for 150 s, while one client sent heavy and light batches. Light ones were taken throughout, heavy ones were taken again after 90 s, and each was applied once.
In the code, only further growth slows input after that, so no steady or recurring overrun stops it for good.

**It came back in 0.4.0,** where the reproduction peaked at 571 to 590 MiB. The lead engineer (a model) found that by running it again. [The new throttle](bug-stress-14-input-stops-after-a-burst.md) stopped input only at a tenth over the budget, without
the program's own file, so whatever was under way passed the limit. It now stops input at 7.5% over, with that file, and still slows it by degrees before. [Old changes are bundled](../bundles-of-small-changes.md) too.
On a very busy machine the reproduction passed with both builds. These are Marrow's peaks in 512 MiB there, where 563 are allowed:

| input stops at | without the file | with it | longest wait on four workers |
| --- | --- | --- | --- |
| a tenth over, without the file | 506 to 547 MiB | 566 to 612 | 2 s |
| 5% over, with it | 475 to 484 | 542 to 546 | 11 to 14 s, which brings back stress-14 |
| 7.5% over, with it | 504 to 509 | 569 to 579 | 7 s |

We chose the last, since the system drops the file's pages before it kills a process. A burst of 35 to 50 MiB every 10 s is what keeps both from holding.
The test is `input_is_stopped_while_the_process_still_has_room_for_what_is_under_way`.
