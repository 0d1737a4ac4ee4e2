# Infinite times and the numeric NaN

**Problem.** Open-ended tariffs are commonly stored with `valid_to = 'infinity'`. No type here could hold that, so a source refused the row, and [every view of its table failed](refused-rows-fail-views.md), even one that did not read the column (K82).

**The values were the easy part.** An infinite time is the greatest or the least word, which the planner already used for the open end of a lifetime. `NaN` is four bytes that sort after every number.
No stored value changes. Parquet gets the numbers that DuckDB uses.

**The hard part is that a difference can now fail.** `a - b` of two times, `age` and `extract(epoch ...)` could not fail, and about a hundred places in the planner ask whether an expression can.
Band joins, solving for `now()`, early aggregation and derived state all give up if it can. The options were weighed by reading those places, and only the last was built.

| option | why not |
| --- | --- |
| Declare those functions able to fail. | Every view with a time difference would get a worse plan, for the sake of values that few tables have. |
| Infinite intervals and numerics, as in PostgreSQL 17. | `infinity - infinity`, a difference of dates and a cast to an integer still fail there, so the problem stays, and two more types gain special values. |
| Keep the plans, and give every operator that calls such a function an error node. | Derived state and sweeps evaluate their maps where no error can be reported, so a gap would drop rows in silence. |
| A flag on the column, set by the first infinite value. | Every way in would have to change the catalog and wait for views to be built again. |
| **The binder checks each operand, and the planner moves the check beside the plan.** | Chosen. |

The binder writes `finite(a) - finite(b)`. That is right wherever it is evaluated, so a path that knows nothing of this is slower and never wrong.
`crates/plan/src/infinities.rs` traces each check to the columns from which an infinity could come. For an event time there are none, since tables refuse an infinite one, so the check is dropped.
In a materialized view any other check becomes a filter on that column, whose errors are added to the view's as a [guard's](refused-rows-fail-views.md) are. The view's own plan is then exactly what it was.

**The cost** is that such a view fails for an infinity in a row that it leaves out. PostgreSQL's users write `isfinite(x)` or `x <> 'infinity'` for those rows, so a query that has either keeps its checks in place, and pays for them.
`least(valid_to, now())` is the other common idiom, so the two infinities are traced apart.

**Sums.** A `NaN` cannot be retracted from a total, so a sum takes it as zero and counts the `NaN`s beside it, as it does for floats. That is one more word for each group that sums a numeric column.
Sums of integers and of times have none. We considered carrying the count inside the partial sum's bytes, but partial sums also go through ordinary multiplication.

**What reading the planner found.** Each of these would have given a wrong answer, and has a case in `testing/engine/tests/writes/infinities.rs`:

- `a - b > 1` on numerics implied a lower bound on `a`. It does not if `b` is `NaN`, so that bound is left out, and such a band has only its upper end.
- `extract(epoch FROM now()) - x > 300` was solved by moving `x` to the other side. A row with a `NaN` there is now [in doubt](rows-in-doubt-of-the-clock.md).
- `HOP` would have counted an infinite time once for each overlap, in one window.
- An upgrade compares stored expressions with newly bound ones, and must ignore the checks.

**Left.** `extract(epoch FROM x)` fails where PostgreSQL gives the numeric `Infinity`, and `age` where PostgreSQL 15 gives a meaningless interval.
A table that gains its event time may already hold an infinity there, so its event time is watched like any other column.
