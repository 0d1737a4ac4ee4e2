# A right witness was taken for slow, and commit time ran ahead

**How it showed.** In random trials of the vote, the clocks of a sequencer's machine stood still and later ran fast, and another witness died. Commit time went 14 s ahead.
This broke the fix of [found-151](bug-found-151-fast-clock-moves-commit-time.md).

**Cause.** While the local clock stands still, an old sample seems fresh. Its witness was then over 4 s behind the decided time, and so was known to be slow. The difference
was added to its later samples, which were right.

**Fix.** A witness is slow only while its last sample is over 4 s behind a time that had been reached before that sample was asked for.

**Test.** `a_witness_is_not_taken_for_slow_because_the_local_clock_stood_still` in `crates/quorum/src/clock.rs`.
`a_new_sequencer_goes_on_with_one_witness_dead_and_another_slow` checks that a slow witness is still recognised.

**Cost.** With one witness dead and another far behind, a new sequencer needs one more sample, which takes half a second, before commit time goes on at full speed.

**Review.** In a cluster, the clocks of the leading sequencer and of one witness stood still for 12 s and then ran six times too fast for 14 s, during which another witness was killed. The clocks moved in whole seconds. This was done to each sequencer in turn. No stamp was more than 0.1 s from the true time, and none went back.
