# A jump of one sequencer's clock source expired every row

**How it showed.** The wall clock and the monotonic clock of one sequencer jumped by a day. Commit time followed for good.

**Cause.** The sequencer added its own monotonic time to each witness's last sample, so one clock moved all three readings.

**Fix.** A sample counts for 3 s. A gap of over 1.5 s on the monotonic clock adds nothing to the sequencer's own estimate. A
step of over 5 s is taken only if samples that were asked for afterwards confirm it.

**Test.** `a_jump_of_the_local_monotonic_clock_does_not_move_the_time` and
`a_step_is_followed_only_if_fresh_samples_confirm_it` in `crates/quorum/src/clock.rs`.

**Cost.** A sequencer that has been paused for seconds gives no time for up to a second, until it has fresh samples.
