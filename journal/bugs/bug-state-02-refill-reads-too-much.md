# A LIMIT 10 was suspended when its best rows were deleted

**How it showed.** `ORDER BY priority LIMIT 10` over 100,000 rows of 2 kB was suspended as too much at once when its best 2,000 rows were
deleted.

**Cause.** A refill grew its reads while they held only deleted rows, took that much from each of fifty runs, and was charged for all that
it read.

**Fix.** A refill keeps, and is charged for, only the winners so far. What it reads from each run shrinks with the number of runs.

**Test.** `a_small_limit_is_refilled_from_many_runs_of_wide_rows` in `testing/engine/tests/wide_ticks.rs`.

**Cost.** A refill takes more, smaller reads to pass many deleted rows.
