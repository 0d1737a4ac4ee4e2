# Prepared SET statements passed a role's memory limit

**Found by** a tester of the fixes (a model). The fix of crux-05 had caused it.

**How it showed.** A role of 4 MB kept 6,579 of them, and an administrator's large `INSERT` was refused.

**Cause.** A statement that may run beyond the limit could also be kept.

**Fix.** It is refused as a named portal, and as a named statement [beyond the first eight](bug-sable-02-jdbc-cannot-roll-back-at-a-roles-limit.md).

**Test.** `a_token_that_is_at_its_memory_limit_can_roll_back` in `testing/program/api/intruders.rs`, which fails without the fix. The original script says OK.
