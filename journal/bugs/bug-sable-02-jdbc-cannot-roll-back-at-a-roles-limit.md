# JDBC could not roll back at a role's memory limit

**Found by** the tester of the fixes (a model).

**How it showed.** Every `rollback()` got `54000`.

**Cause.** JDBC prepares `ROLLBACK` under a name, which the fix of [quill-04](bug-quill-04-prepared-set-passes-a-roles-limit.md) refused.

**Fix.** A connection may keep eight such statements beyond the limit.

**Test.** `a_token_that_is_at_its_memory_limit_can_roll_back` in `testing/program/api/intruders.rs`.
