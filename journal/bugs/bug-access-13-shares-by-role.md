# One role could get another role's live query stopped

**How it showed.** A role opened 32 live queries. Another role's one query was then stopped as `overloaded` at its next row.

**Cause.** The memory for answers was shared equally among queries, and a query was checked only when it had a change.

**Fix.** It is shared equally among roles. Once it is all in use, the queries of a role that is over its share are stopped,
whether or not they change.

**Test.** `one_roles_live_queries_do_not_crowd_out_anothers` in `testing/program/api/intruders.rs`.

**Cost.** None.

**Review.** Two roles filled the memory for answers together, one with many queries and one with many values of a parameter. Both got 429. A third role's five subscriptions went on, the next row arrived, and that role could open new ones.
