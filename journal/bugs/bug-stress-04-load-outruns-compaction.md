# A load that outran compaction got only 429 (K42)

**Who found it.** A benchmark, and then the tester of limits (a model).

**How it showed.** No batch was accepted for minutes, and the load gave up.

**Cause.** A compactor offered no snapshot until it had read the tick that published its last.

**Fix.** It [publishes after each 10 s of work](../room-to-finish.md). Input is still admitted in bursts, one for each snapshot.

**Test.** `a_compactor_that_is_far_behind_keeps_publishing` in `crates/log/src/tests/room.rs`.
