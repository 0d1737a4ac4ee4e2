# One role could push another's records out of the audit log

**Who found it.** The reviewer of an earlier fix (a model).

**How it showed.** It was left over from [found-344](bug-found-344-role-rotates-the-audit-log.md).

**Cause.** All limited roles shared two files of each kind.

**Fix.** Each role has its own, which may take 128 MiB for a role. Reads and changes of rows are still not audited, which no document promises.

**Test.** `one_roles_records_push_out_none_of_anothers`.
