# A retention of a year lasted 360 days

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** An archive lost its oldest totals five days early.

**Cause.** A month was counted as 30 days, as intervals are compared.

**Fix.** Months count as the most days that they can have. An upgrade lengthens each stored retention that is a whole number of 30 days. See [reading limits of time](../reading-limits-of-time.md).

**Test.** `a_limit_of_months_is_never_shorter_than_those_months`, in `testing/engine/tests/writes/options.rs`.

`the_retentions_of_the_third_release_drop_no_row_too_soon`, in `testing/program/api/releases.rs`, covers the upgrade.
