# Errors and work of pairs that exist at no time suspended a view

**How it showed.** A transaction changed both sides of a join from one valid state to another. The view was suspended for half a million
different errors, or for a row that took too long.

**Cause.** The join paired the old rows of one side with the new rows of the other, as in [the series that never
ended](bug-pieces-01-passing-pairs.md). The limits on errors and on work were applied to those pairs before they cancelled.

**Fix.** The join no longer emits such pairs.

**Test.** `pairs_that_exist_at_no_time_raise_no_errors_and_take_no_work` in `testing/engine/tests/wide_ticks.rs`.

**Cost.** None beyond that of the other fix.
