# Documented differences gave other values

**Found by** the review of the known issues (a model).

**How it showed.** `IS NULL` of a subquery's row, and `sum(DISTINCT interval)`, differed from PostgreSQL.

**Cause.** A record was tested as one value. Distinct intervals were summed in their canonical form, which has no months.

**Fix.** A null test reads a record's fields, and one of the equal intervals is summed as it was written. The parts of a `json` were right already, and the manual was wrong.

**Test.** `distinct_intervals_keep_their_months_and_days_in_a_sum` and `rows_with_nulls_are_tested_as_in_postgresql` in `testing/engine/tests/writes/values.rs`.
