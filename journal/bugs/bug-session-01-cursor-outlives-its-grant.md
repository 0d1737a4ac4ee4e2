# A cursor went on giving rows after REVOKE

**Found by** a reading of the code (a model).

**How it showed.** `FETCH`, and a portal that was partly read, gave the rest of an answer from before the revocation.

**Cause.** Rights were checked only while the query ran.

**Fix.** A portal keeps the names and ids of the grants that it used, and each fetch checks them as a running query does.

**Test.** `a_cursor_gives_no_more_rows_once_its_grant_is_revoked` in `testing/program/api/lookups.rs`, which fails without the fix.
