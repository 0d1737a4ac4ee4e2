# A reader counted a witness that had since forgotten the tick

**How it showed.** It was a race that [commit-01](bug-commit-01-a-machine-forgets.md) left. One witness told a reader of a tick, returned with an old
disk, and caught up before the tick's offer had reached a second. The second then told the reader too, which took the tick to stand. A rival stood in its place.

**Cause.** A read waited up to 2 s for a second answer, or for longer if its process was paused. Two answers at different moments do not show that two
witnesses ever held the tick together, which is what a witness's recovery relies on.

**Fix.** Once two witnesses agree, the reader asks the first again, and returns when that one or the third confirms the tick. No clock is involved.

**Test.** `a_reader_does_not_count_a_witness_that_forgets_the_tick_before_another_holds_it` in `testing/crates/quorum/quorum/ticks.rs`.

**Cost.** Each read of ticks in a cluster sends a fourth request, and takes up to one round trip longer. No message has changed.
