# Rows for which a comparison with now() cannot be solved as usual

**Problem.** After [views-15](bugs/bug-views-15-inexact-turning-points.md), two rewrites were still known to be inexact, and reading them found a third.

| condition | what the view did |
| --- | --- |
| `extract(epoch FROM now() - at) / c > n`, for an age of centuries | turned some microseconds early or late, since a quotient has 16 digits. With a great number added to a count of days, it was days. |
| `current_date - days < due` | failed, or did not, as the query would have on 1 January 2020 |
| `(extract(epoch FROM now()) + 1e30)::bigint > n` | hid an overflow, since neither limit of the type could be reached, although one had been passed |

The third was a plain mistake. The first two concern rare rows of common conditions, so the common rows must not pay for them.

**Options.** Only the last was built.

| option | what speaks against it |
| --- | --- |
| Do not solve these forms. | Every row of `extract(epoch FROM now() - at) / 60 > minutes` is visited at every tick. |
| Invert the rounded division exactly. | The quotient's scale changes with the dividend, and it is not even monotonic there. |
| Give every row the further turning points. | A row's own interval has 18 points and would have 38, and the work grows with their square. |
| Send the rare rows to a clock. | A plan with a clock is not shared, and a limit of 2147483647 minutes, meaning never, would be visited at every tick. |
| **Send the rare rows to a branch with more turning points.** | A union, and a test of each row. |

**Choice.** The last (`crates/plan/src/clock/doubt.rs`).

- A step is in doubt if its sum fails at the epoch or in the year 97,000. Its further points are where the sum crosses the calendar's ends.
- A division rounds by at most 0.5e-16 of its quotient. So the usual solution is exact below 9e15 units of the dividend's last decimal, divided by the number of divisions.
  Beyond that, `now()` is a whole millisecond, so an age has only a few values that rounding can confuse, and each gets a stretch. A row waits outside that branch until its own age nears the limit.
- Where the further points are more than 40, or a dividend may be far greater than any age, only the rows in doubt take a clock.
- A step that may hold months takes a clock too. We first gave it its twenty further points. That made every plan with a row's own interval about five times as costly,
  and the oracle's seed 64, which 0.2.0 accepts, was refused as too complex. Only steps of thousands of years reach that clock, so it brings no notice. Such a view shares no plan.

**Wrong guess.** We took `now() - n * interval '1 minute'` for a plain bound. It had the 18 points of an interval that may hold months, and eight of them in one `CASE` were
refused as too complex. More points would have made that worse, so a multiple of an interval without months is now known to have none.

**Tests.** `great_ages_and_long_steps_turn_when_they_do_ad_hoc` and `rows_in_doubt_need_no_clock` in `testing/crates/plan/plans/standing.rs`.
