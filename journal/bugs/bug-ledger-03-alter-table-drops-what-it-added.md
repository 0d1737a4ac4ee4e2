# `ALTER TABLE` dropped what it had just added

**Found by** the tester of SQL and transactions (a model).

**How it showed.** `ADD CONSTRAINT c ..., DROP CONSTRAINT IF EXISTS c` left no check.

**Cause.** The actions ran as written, where PostgreSQL drops first.

**Fix.** They run in passes: drops, new columns, and the rest.

**Test.** `one_alteration_drops_before_it_adds` in `testing/engine/tests/writes/values.rs`.
