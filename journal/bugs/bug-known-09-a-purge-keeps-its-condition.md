# A purge keeps its condition (K30)

**Who found it.** The manual listed it, and the tester of the known issues (a model) reproduced it.

**How it showed.** A purged e-mail address was in every later backup.

**Cause.** The catalog kept each condition until its table was dropped.

**Fix.** No manifest has a condition, so only the purge's own tick does. [The design](../erasing-purged-values.md) has the details.

**Test.** `a_purges_condition_is_in_no_snapshot_and_leaves_the_log_with_its_tick` in `crates/log/src/tests/purges.rs`.
