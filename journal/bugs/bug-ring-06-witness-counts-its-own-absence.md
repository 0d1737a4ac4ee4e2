# A witness took its own pause for a peer's absence

**Found by** the tester of the fixes (a model).

**How it showed.** With two clocks ahead, one of those witnesses was paused for a minute, and the right one then stalled for 3 s. Commit time leapt by a day.

**Cause.** The minute after which a silent witness is left out ran from when both peers had last answered.

**Fix.** Silence is counted for each peer, and only in rounds in which the other answers.

**Test.** `a_witness_does_not_take_its_own_pause_or_one_peers_absence_for_the_others` in `crates/quorum/src/ticks/kept_time.rs`.
