# A role could not read a view that it replaced after a revocation

**Found by** the tester of the fixes (a model).

**How it showed.** The new query read only what the role might read, and the read got 403.

**Cause.** The fix of known-07 gave the right back only at a `GRANT`.

**Fix.** An owner's replacement gives it back too, as a creation does.

**Test.** `a_role_reads_its_own_views_only_while_it_may_read_what_they_read` in `testing/program/api/disclosure.rs`.
