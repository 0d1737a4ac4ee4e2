# Two `jsonb_object_agg` took a repeated key's values from different rows

**Found by** the tester of SQL and transactions (a model).

**How it showed.** A truck had the x of one position and the y of another.

**Cause.** Ties were broken by the key alone if it was an integer or a date.

**Fix.** The digest of query-02 covers every member.

**Test.** `the_lists_of_a_group_pair_up_as_its_rows_do` in `testing/engine/tests/writes/values.rs`.
