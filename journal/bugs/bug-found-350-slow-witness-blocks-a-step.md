# One slow clock kept commit time from catching up

**How it showed.** One witness's clock was an hour slow, another witness was dead, and the sequencers were down for 12 s. Commit time was then 13 s behind, and stayed so after the dead witness had returned.
In 30,000 random trials of the vote with one wrong clock, 1,162 ended over 5 s behind although all three witnesses had been up for 20 s. None went ahead.

**Cause.** A step forward is [confirmed by fresh samples](bug-commit-07-clock-source.md), and the first two that arrived settled it. If one was the slow witness's, the step was given up. The third sample then showed the step anew,
and the samples went on arriving in the same order.

**Fix.** Two witnesses that disagree do not refute a step. It waits up to 3 s for the third, and the time goes on meanwhile. No trial now ends behind.

**Test.** `a_slow_witness_does_not_keep_the_other_two_from_confirming_a_step` in `crates/quorum/src/clock.rs`.

**Cost.** None.

**Review.** A step still needs two witnesses to say so twice. In 200,000 new random trials of the vote, one clock kept jumping, witnesses died, the sequencer was paused and samples came late. None went over 5 s ahead or ended over 5 s behind.
The simulation passed the seeds 400000..400300 with `--hosts`, and 400300..400500 without.
