# `date_bin` with a vast stride gave the calendar's first day

**How it showed.** `date_bin('100000000 days', timestamp '2000-01-01', '2001-01-01')` gave 262,144 BC, with no error. PostgreSQL says that the timestamp is out of range. It is a sibling of [found-510](bug-found-510-timestamps-beyond-the-year-262142.md).

**Cause.** `date_bin` with a valid constant stride was taken to be unable to fail, and its result was never checked. But a bin can start a whole stride before its timestamp, and so before the calendar begins.

**Fix.** The result is checked if the stride has a part of over 40,000 days (`crates/scalar/src/eval/time.rs`), and the planner knows that such a call can fail (`crates/scalar/src/fallible.rs`). A shorter stride counts as a step in a chain of additions.

**Test.** `a_bin_cannot_start_before_the_range_of_dates`, in `testing/program/api/far_dates.rs`.

**Cost.** A view with such a stride tracks the errors of that call.

**Review.** Strides of 50,000 days, null strides and strides from a column gave PostgreSQL's answers in queries and in recursions. `TUMBLE` and `HOP` of 50,000 days, `EMIT FINAL` and comparisons with `now()` behaved as before the fix.
A view with such a stride kept its rows through an upgrade from 0.1.0.
