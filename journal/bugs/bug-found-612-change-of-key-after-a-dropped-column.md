# A change of key was refused if its large column had been dropped upstream

**How it showed.** A column with large arrays was dropped upstream and kept here. A change of a row's key from Debezium was then refused,
even with `REPLICA IDENTITY FULL`, and the row was missing. No release had this bug.

**Cause.** The second attempt at [found-330](bug-found-330-null-with-no-earlier-value.md) took a member that the create lacks for a null
that may stand for a large value.

**Fix.** We first told the two apart, and then undid that whole attempt, so no change of key is refused for a null.

**Test.** `a_change_of_key_is_applied_if_its_large_column_has_been_dropped_upstream` in `testing/program/cluster/kafka/sources.rs`.
