# A witness that had missed a trim did not catch up until the next tick

**Found by** CI, once, at a load of over 200.

**How it showed.** In `a_witness_with_another_history_stops_and_keeps_it`, a witness said "tick 0 is gone" for two minutes when it was asked whether it had caught up.

**Cause.** A trim returns once two witnesses have answered, so the third may miss it. It learnt of that only from a peer's answer with a tick that it lacked. If it had the last tick already, no such answer came,
and its audit kept reading a tick that the others had trimmed. A running log ticks ten times a second, so only one without a sequencer showed this.

**Fix.** A witness that is in step trims as far as a peer with the same history has, whenever it compares itself with one.

**Test.** `a_witness_that_has_missed_a_trim_catches_up_although_no_tick_follows` in `testing/crates/quorum/quorum/ticks.rs`. Without the fix it fails every time, with the same message.
