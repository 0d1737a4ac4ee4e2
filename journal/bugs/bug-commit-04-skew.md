# Two seconds of skew stopped the log in silence

**How it showed.** With one witness dead and another's clock 2 s off, a new sequencer wrote no tick and did not say why.
Every node had passed `--check`.

**Cause.** Two samples gave a time only if they were within a second of each other.

**Fix.** If two samples disagree, the sequencer's own estimate, which is no earlier than the last tick, takes the place of
the third. So the time never leaps to the later one, and a slow clock does not hold it back. The sequencer logs a warning.
`node --check` fails on a witness whose clock is over a second from both others', since a second such clock would not be
survived. `cluster up` and `start` do not wait for that clock.

**Test.** `only_the_witness_whose_clock_is_outvoted_is_reported` in `testing/crates/quorum/quorum/ticks.rs`;
`a_new_sequencer_goes_on_with_two_clocks_that_are_seconds_apart` and
`time_goes_on_with_one_witness_dead_and_another_slow` in `crates/quorum/src/clock.rs`.

**Cost.** With one witness dead and another far behind, commit time lags by the length of any outage of all the sequencers,
until either is put right.
