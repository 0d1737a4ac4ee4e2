# Views of now() differed from their own queries

**How it showed.** In three ways, none of which `VERIFY` could see, since it used the view's own plan.

| condition | what the view did |
| --- | --- |
| `due::timestamptz < now()`, with `due` not null | listed a row whose `due` was `'unknown'` |
| `(current_date - issued) / 30.0 >= grace / 30.0` | was wrong on the day that the two sides met |
| `coalesce((extract(epoch FROM now() - at) * 1000)::int, 0) > n` | failed with an overflow for a row that was a second old |

**Causes and fixes.** We read every rewrite in `crates/plan/src/clock` for nulls, rounding, overflow and errors.

| what was inexact | now |
| --- | --- |
| `x IS NULL` was folded away although `x` could fail. That also hid the error of `count(due::date)`. | It stays, unless `x` is computed beside it. Keeping it always made each `sum` of such a value count its rows twice. |
| `x > v` was solved as `x >= v + 1e-20`, which is wrong for a `v` or a factor with more decimals. | A threshold says whether it is strict. |
| `x / c >= v` was solved as `x >= v * c`, and `x * c >= v` by a quotient with 30 decimals. | The nearest value of `x` is found, and the real arithmetic is run on it. If the decimals of `x` are unknown, the view takes a clock. |
| Overflow was ignored. A bound hid one that the query has, and a stretch that began in 1970 showed one that it has not. | The instants at which each step begins and ceases to overflow are turning points. |
| `current_date + days` did not fail for a step beyond the calendar. | The bound tries the step on a recent date. |

Deleting the solution of a division would have been simpler, but `extract(epoch FROM now() - at) / 3600 > 2` is a common condition,
and would then visit every row at every tick. Likewise, the rows whose arithmetic never overflows keep their plain bound.

`VERIFY` now binds the view's text and plans it with `now()` as a constant, so it shares none of these rewrites.

**Later.** The division and the step were still inexact for [a few rows](../rows-in-doubt-of-the-clock.md), which now take a branch of their own.

**Cost.** An age in seconds that is cast to `int` overflows after 68 years, so such a view parks a copy of each row until then.

**Tests.** `arithmetic_on_now_rounds_and_fails_as_it_does_ad_hoc` and `verification_plans_the_text_of_a_view_without_a_clock` in
`testing/crates/plan/plans/standing.rs`, and the end of `testing/engine/stories/guarded_errors.story`. The oracle now divides and rounds ages.
