# One machine whose clock ran fast moved commit time

**How it showed.** The clocks of one machine, which had a sequencer and a witness, ran a hundred times too fast for 8 s. Commit time ended two minutes
ahead, although all three witnesses were up. This broke the fixes of [commit-04](bug-commit-04-skew.md) and [commit-07](bug-commit-07-clock-source.md).

**Cause.** By the fast clock, the other witnesses' samples were often too old to count. When two samples were left and they disagreed, the sequencer's own estimate
decided between them. The local clock carried that estimate forward without a limit, so one machine had two votes.

**Fix.** With two witnesses that disagree, the time advances with the earlier one. If that is over 4 s behind a time that has been decided, it is known to be slow,
and is followed with the difference added. The estimate now serves only to recognise a step.

**Test.** `a_machine_whose_clock_runs_fast_does_not_move_the_time` in `crates/quorum/src/clock.rs`. `a_witness_that_was_slow_and_has_been_set_does_not_side_with_a_fast_one`
checks that the difference is not kept for too long.

**Cost.** With one witness dead and another whose clock has stopped or runs slowly, commit time is held back with it until either is put right.
