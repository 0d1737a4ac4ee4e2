# The regular expressions of many workers overran a small budget

**How it showed.** Under `--memory 256MiB`, a view matched 1,000 rows, each against a large pattern of its own. The process took 165 MiB with 8 workers, and 316 MiB with 16.
Before the fix of [found-627](bug-found-627-compiled-patterns-are-outside-the-budget.md), it took 571 MiB with 16. The answers were not affected.

**Cause.** Each thread kept about 20 MiB of compiled expressions, which were charged to no budget (`crates/scalar/src/eval/pattern.rs`).

**Fix.** The process now holds each compiled expression once, for all threads, within a 32nd of `--memory` and at least 32 MiB. It frees them all when another
does not fit. Whenever a thread turns to another pattern, it frees its scratch space if that is more than an equal part of as much again.

Simply giving each thread less room would have made the budget decide [whether a view is suspended](bug-found-628-compiling-suspended-a-view.md), since compiling is charged as work.
So each thread still remembers the same patterns as before, and is charged for compiling only those that it does not remember. If the process has freed one that it remembers,
a single row, a `PURGE` and a statement compile it again free of charge, [up to a limit](bug-found-746-compiling-again-was-free-without-limit.md). A piece of several rows and a step of a lookup are charged, which bounds their time, since they are
only retried in smaller pieces or with a larger budget (`try_within` in `crates/scalar/src/work.rs`).

**Test.** `many_threads_together_keep_no_more_than_the_process_has_room_for` and `a_pattern_that_the_process_has_freed_is_charged_only_to_work_that_can_be_retried`, beside the code.
These are the peaks of a debug build under 256 MiB, on a busy machine:

| the view's patterns | workers | before | after |
| --- | --- | --- | --- |
| a large one for each of 1,000 rows | 16 | 315 MiB | 96 MiB |
| a large one for each of 1,500 rows | 24 | 470 MiB | 115 to 123 MiB |
| three large ones for each of 600 rows | 24 | 471 MiB | 132 MiB |
| four large constant ones, for 100,000 rows | 24 | 129 MiB | 80 MiB |

**Cost.** With 24 workers, the views whose large patterns differ for each row took 1.5 to 2.7 times as much CPU time. With 2 or 8 workers it was within a tenth of what it was.
The view with constant patterns, and one with 50 small patterns in its rows, took about a tenth more, in one run each.
Each thread still holds the one expression that it used last, with up to 4 MiB of scratch space, and needs a few megabytes while it compiles a large one. That is reserved from no budget.

**Review.** Other queries kept making the process free its expressions while a view applied `~`, `~*` and two other functions to 4,000 rows with nearly 200 patterns. The view was the same as before the fix,
also after a `PURGE` and a restart. Its matches, and those of lookups and a `CHECK`, agreed with Python's. Under the same pressure, a view and lookups with six large patterns and a `CHECK` with four never failed, but were five times slower.
With 64 workers under 256 MiB, 3,000 large patterns took 241 MiB. With 200 small ones that took 157 MiB, where input had been refused as overloaded before the fix.
Views with 300 constant patterns took a quarter more CPU time. Joins with 3,000 and 6,000 small patterns, on 24 and 32 workers under 1 GiB, took 2.5 times as much. Each figure is from one run of a debug build on a busy machine.
The review found [found-746](bug-found-746-compiling-again-was-free-without-limit.md), which this fix had brought, and the older [found-747](bug-found-747-wide-ranges-in-any-case-compile-slowly.md).
