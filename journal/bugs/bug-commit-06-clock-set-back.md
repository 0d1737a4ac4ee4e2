# A clock that was set back all but stopped compaction

**How it showed.** With `serve`'s clock an hour behind, there was no snapshot or backup in 90 s.

**Cause.** Running time is the sum of the gaps between ticks, which were a millisecond each.

**Fix.** While the clock is over 5 s behind the last tick, commit time advances at half speed, in `serve` and in a cluster.

**Test.** `snapshots_go_on_while_the_clock_is_set_back` in `crates/log/src/tests/local.rs`, and
`commit_time_advances_at_half_speed_while_the_clock_is_far_behind` in `crates/log/src/clock.rs`.

**Cost.** The clock takes twice as long to catch up with commit time.
