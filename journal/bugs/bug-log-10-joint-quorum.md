# One store's death during the move of a witness stopped all input

**How it showed.** A witness was being moved from A to D, and B or C died within one tick of the change. No input was
accepted until it came back.

**Cause.** The tick that began the change had to stand on both B and C.

**Fix.** During that tick, A and D together count as the third witness, where they agree. That is Raft's joint quorum. D
need not wait for both its peers either, since it has learned from a quorum, before the change, that it was idle and so has
nothing to recover. The sequencer proposes the change only once D says so.

**Test.** `the_log_goes_on_if_a_witness_dies_while_another_is_being_replaced` in `testing/crates/quorum/quorum/ticks.rs`,
and `simulate --reshape`.

**Cost.** Format: from cluster version 2, the layout of that tick names the old witness. A cluster of version 1 still waits.
