# A role pushed a `GRANT` out of the audit log's files

**How it showed.** A role with a `VIEW LIMIT` sent 2,000 long statements that dropped nothing. After 2.4 s an earlier `GRANT` was gone from both files. This broke the fix of [leads-13](bug-leads-13-audit-listing.md).

**Cause.** Everyone's definitions shared two files of 32 MiB. So did everyone's actions, and any role with `LOGIN` can add one with `CANCEL SESSION`.

**Fix.** The definitions and actions of limited roles have files of their own.

**Test.** `a_role_cannot_push_an_administrators_definitions_out_of_the_audit_log` in `testing/program/api/intruders.rs`.

**Cost.** The files may take 128 MiB more. One role can still push out another's records, and a listing still has only the latest 10,000. The process's own log has them all.

**Review.** A role sent 1,500 long statements that dropped nothing. They went to the roles' file, and the administrator's file kept its `GRANT` and did not grow.
