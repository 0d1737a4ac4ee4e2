# `now()` without a clock in the query

**Problem.** `promised_at < now()` changes a view with no input at all. Joining rows to a one-row clock would revisit every row at every
tick. We promise that comparisons against `now()` are never refused, and people write them under `OR`, in `CASE` and `FILTER`,
against `current_date`, and in months.

**Choice.** Solve each comparison for `now()` when planning, so that each row knows when it comes and when it goes, and is touched
only then. Casts, `date_trunc`, intervals, differences and `extract(epoch ...)` with exact arithmetic are undone a call at a time.

**Where the bound goes.** The driver and the runs of `sharing-and-narrowing.md`: 50,000 scans a second for 25 s, commit 967c81a.

| option | updates a second | state | CPU |
| --- | --- | --- | --- |
| above the shared join, like other filters | 6.1 M | 158 MB | 102 s |
| on the input that supplies its columns | 5.2 M | 127 MB | 71 s |

Parking a row costs far more than filtering it, and manifests change a twelfth as often as scans arrive. So a bound always sinks, even
though the join above it can then only be shared with queries that have the same bound. A window at least as long as the table's
retention is dropped, and a shorter one counts as a retention, so that `max(t)` over it keeps no losers.

**Comparisons that aren't a plain filter.** We first meant to split on each comparison's truth, which takes 2^n branches for n of them. But
whatever is built from them is constant between the n instants at which they turn. So the row is copied for each of the n + 1 stretches,
the stretch's start stands in for `now()`, and the original expression is evaluated untouched. That asks only for a superset of the turning
points, and so it settled a case that we had got wrong on paper.

**Wrong guess.** We assumed that `now() - interval '1 month'` never goes back. It does: 29 March at 10:00 gives 28 February at 10:00, and 30
March at 09:00 gives an hour earlier. Near a month's end such a comparison turns several times. We list nine candidate instants, which
all coincide on other days, so that most rows are still parked once. A test runs 45 such queries over the ends of short and long months,
and compares each with the same query asked once.

**What can't be solved.** `now()` as a value, on both sides of one comparison, or compared through a float, a field or text. We
refused these at first, which broke that promise. More rules would never have covered them all, so there is a fallback.

| fallback | cost when the time moves | what else it needs |
| --- | --- | --- |
| join with a one-row clock | every row, unless the condition is an equality | a source node, an exchange to every worker, an index by no key |
| a `Clock` node that puts the time beside each row (chosen) | every row | nothing: rows stay where they are |

Either way the saving is in the *grain*: `extract(hour FROM now())` can't tell the time from the start of the hour, so its clock moves
hourly. Whatever can be solved still is, and comes first, so that the clock sees only the rows within their window.
