# Two upgraded engines accepted each other's positions

**Found by** the tester of the fixes (a model), before any release had it.

**How it showed.** A live query moved between them, and held a row twice.

**Cause.** A log whose first tick an earlier release had compacted away kept the identity zero.

**Fix.** The sequencer marks the next tick of such a log as the one that names it.

**Test.** `logs_of_an_earlier_release_each_get_an_identity_and_keep_it` in `crates/log/src/history.rs`.
