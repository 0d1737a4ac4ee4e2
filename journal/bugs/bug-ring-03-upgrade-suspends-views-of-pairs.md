# The upgrade suspended views of `jsonb_each(j) AS e`

**Found by** the tester of the fixes (a model).

**How it showed.** Their readers could not be created again, since `(e).key` was refused.

**Cause.** The fix of K21 knew a record's fields only within one statement.

**Fix.** A view stores them. At the upgrade a plain view gets the one column. A materialized view that has the two is still suspended, since its sinks must not lose columns.

**Test.** `a_pair_from_a_set_returning_function_is_one_column` in `testing/engine/tests/writes/values.rs`, and `testing/crates/sql/statements.rs` for the upgrade.
