# A large constraint lost every race to definitions at another gateway

**Found by** a reading of [found-671](bug-found-671-unrelated-definitions-fail-an-alteration.md) (a model).

**How it showed.** Beside three clients that replaced views at the other gateway, a `CHECK` on 900,000 rows got 429 after 100 attempts.

**Cause.** Its rows take longer to store than a definition does, and only its own gateway let it go first.

**Fix.** A sequencer sees the segment that has lost, and holds back smaller changes until a large one is made, for at most 2 s. No message changes.

**Test.** `a_large_transaction_loses_only_one_race_to_another_writers_definitions` in `crates/log/src/tests/mixed.rs`.

**Cost.** That wait. A transaction that reads the system catalog still conflicts with every definition, as it must.
