# A timestamp that was moved past the year 262,142 stopped there

**How it showed.** A recursion added 100 years to the year 199,000, 700 times. PostgreSQL gave the year 269,000, and DeltaFlow gave the last day of 262,142, with no error. After 600 steps the two still agreed.

**Cause.** Adding a constant of up to 40,000 days to a date or a timestamp is [taken to be unable to fail](../scalars.md), since input ends with the year 199,999. So its result is not checked.
A recursion, hundreds of updates of one row, or a chain of hundreds of additions could use up the margin of 62,000 years. The calendar then gave its last day.

**What was tried first.** Every such addition was made to check its result. The plans of a band join and of `TUMBLE` then each gained an operator that tracks errors, and that of a `HOP` gained six, so it was undone.

**Fix.** A result is checked only where it could get that far, in either direction (`crates/scalar/src/drift.rs`). It is then an error if it lies outside the dates that input may have.

| how a value gets far | what is checked |
| --- | --- |
| A recursion | The first step that moves a value of the row before, also inside an array. The planner adds this check, so it reaches views that exist. |
| Being stored again and again | Every date and timestamp that `INSERT`, `UPDATE` or `CREATE TABLE AS` stores, also in an array. An `UPDATE` may leave such a value as it was, but `ON CONFLICT DO UPDATE` may not. |
| A chain of additions | The binder adds up how far each step can move a value, through the query and the views beneath it, even those that the role cannot see. A step that could end 20,000 years outside the range is checked. |

The check is the addition of the interval `50000 days -1200000 hours`, which has no length and is too large to go unchecked. `EXPLAIN` shows it so. A new function would have changed the format of plans.
A default reads no row, so it is a chain like any other. A record cannot be taken apart, and text and JSON are checked when they are parsed. An archive's table cannot have a lateness, so archives cannot be chained.

**A sibling.** `date_bin` could reach the calendar's first day in one step, which is [found-601](bug-found-601-date-bin-with-a-vast-stride.md).

**Test.** `testing/program/api/far_dates.rs`. No recorded plan has changed.

**Cost.** The state version is 15, since the plans of recursions over dates have changed. A write or a recursion that passes the year 199,999 now fails, where it used to be right for another 62,000 years, and PostgreSQL goes on to 294,276.
A query that adds to a date walks the queries of the views beneath it when it is bound. It gains checks only after about 180 additions of a century, 60 of a value that is not constant, or 20 truncations to a millennium.
A view of 0.1.0 that has such a chain is not checked until it is replaced ([found-600](bug-found-600-views-of-the-first-release-keep-their-meaning.md)).

**Review.** A second reader ran about 130 scripts of queries, recursions, views and writes with dates against the build before the fix, and most of them against PostgreSQL too. They had nulls, dates BC, wide arrays and each order of operands.
One thing had broken, which is [found-602](bug-found-602-a-check-was-taken-for-a-misprint.md). Otherwise only dates out of range differed. `ON CONFLICT DO UPDATE` of a row in which 0.1.0 stored such a date now fails, and `UPDATE` can mend that row.
No other way to move a date unchecked was found. Long chains and a stack of 300 views took as much processor time as before. A PostgreSQL source left out a row of the year 250,000, as before, and a Kafka source was not tried.
Of the oracle's seeds 520000..520150, 149 passed and one was too slow for PostgreSQL. The tests of `cluster upgrade` passed.
