# Two slow views delayed a restart by ten seconds

**How it showed.** A view answered 0.5 s after a crash while one other view was busy with a tick of 500,000 rows, and after 11 s while two were. With 100,000 rows it took 3 s. No answer was wrong.

**Cause.** A replay stays within 16 ticks of every view but the slowest in a hundred, until a view is left behind. A view is allowed 20 µs for each row of its tick before it counts as stuck,
and at most 10 s (`crates/log/src/flow_control/views.rs`).

**Fix.** A view is *busy* once it has spent half a second on a tick of 62,500 rows or more, if no later tick has brought 10,000 rows to its tables. While at most 16 views are busy, a replay
gives them the ordinary window of 1,024 ticks. Both windows allow the same million rows, so no more rows can wait than before. A busy view is not left behind, and the narrow window applies to it again
as soon as it finishes its tick. In the first case above, a view now answers after 1.0 s beside two slow ones.

We did not allow a tick less time. A view that is left behind has no window at all, and that once [filled a disk](../the-whole-day.md#a-replaced-worker-never-caught-up).

**Test.** `a_replay_runs_ahead_of_a_few_views_that_are_busy_with_one_heavy_tick_as_far_as_live_work_would` in `crates/log/src/flow_control/views_tests.rs`.
The reproductions of memory-01, memory-02, memory-03, memory-08 and memory-15 were each run once with a debug build, and stayed within their bounds.

**Cost.** Up to 16 views may have 1,024 ticks to work through when they finish a heavy one, and they share the workers with the tables meanwhile.

**Second fix.** (K50) The delay was as before if more than 16 views were busy, or if another load of their tables followed. Such views are now [found by their operators](../costly-operators.md).
After a second load, a view answered 1.3 s after a crash beside two slow ones. The test is `views_that_are_known_to_be_costly_hold_back_neither_input_nor_a_replay_for_a_heavy_tick`.

**Review.** Under `--memory 256MiB`, 16 views were busy with one tick of 500,000 rows, and 270 batches of 400 kB followed it. The process peaked at 181 MiB before it was killed, and at 187 MiB in the replay.
Another view gave the right answer, but only after 11 s, presumably because those wide rows filled the ordinary window. The reproduction of memory-15 passed.
