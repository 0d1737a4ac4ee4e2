# One role could get another role's live query stopped

**How it showed.** A role opened 32 live queries. Another role's one query was then stopped as `overloaded` at its next row.

**Cause.** The memory for answers was shared equally among queries, and a query was checked only when it had a change.

**Fix.** It is shared equally among roles. Once it is all in use, the queries of a role that is over its share are stopped,
whether or not they change.

**Test.** `one_roles_live_queries_do_not_crowd_out_anothers` in `testing/program/api/intruders.rs`.

**Cost.** None.
