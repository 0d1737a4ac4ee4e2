# A reader counted the late answer of a witness that had forgotten the tick

**How it showed.** One witness told a reader of a tick, and returned with an old disk. The tick's offer then reached a second witness, whose answer
overtook the first. The reader took the tick to stand, and a rival stood in its place. This broke the fix of [found-150](bug-found-150-reader-counts-a-forgotten-tick.md).

**Cause.** The reader asked again only the witness whose answer had arrived first. That need not be the one that had answered first.

**Fix.** It asks both again, and returns when both have confirmed the tick, or when the third has.

**Test.** `a_reader_does_not_count_a_late_answer_of_a_witness_that_has_forgotten_the_tick` in `testing/crates/quorum/quorum/ticks.rs`.

**Cost.** Each read of ticks in a cluster sends a fifth request, at the same time as the fourth. No message has changed.
