# A witness could catch up under a layout that had been replaced

**How it showed.** By reading the code: a witness with an old disk could count a peer that had been replaced and still ran.

**Cause.** Catching up did not start again when an answer told of a later layout.

**Fix.** It now does, as reads do.

**Test.** `a_witness_does_not_catch_up_from_a_peer_that_has_been_replaced` in `testing/crates/quorum/quorum/ticks.rs`.

**Cost.** None.
