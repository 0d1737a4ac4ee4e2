# Rows with nulls were tested differently

**Found by** the tester who began from other systems' public reports (a model).

**How it showed.** `IS NULL` ignored the fields of a row behind `CASE`. `= ANY (ARRAY[...])` compared rows field by field, and `ROW(a) IN (...)` did not.

**Cause.** The number of columns, or the form at hand, chose between the two ways to compare rows.

**Fix.** Fields are compared one by one only if both sides are written as rows. A null test reads the fields of any record.

**Test.** `rows_with_nulls_are_tested_as_in_postgresql` in `testing/engine/tests/writes/values.rs`.
