# A `DEFERRABLE` key overwrote a row

**Found by** the tester of SQL and transactions (a model).

**How it showed.** A transaction inserted a stop and then renumbered the old one, which was gone.

**Cause.** The clause was accepted and ignored, as was `NOT ENFORCED`.

**Fix.** Both are refused.

**Test.** `a_key_that_is_not_enforced_at_once_is_refused` in `testing/engine/tests/writes/values.rs`.
