# Reading limits of time

**Problem.** A retention was read by the parser of `interval`, which is as forgiving as PostgreSQL's. `$1` was a second, `30` was 30 seconds, and a year was 360 days. Each erased rows for good.

| question | options | choice |
| --- | --- | --- |
| A parameter in an option | Bind it, or refuse it. | Refuse, as PostgreSQL does. That alone leaves `'$1 days'` with a typed parameter, so stray signs are refused too. |
| Months | Refuse them, follow the calendar, or take their greatest length. | The last. The guide has `'1 year'`, so it must work. By the calendar, rows of 29 to 31 January all expire on 28 February, in another order than their times, and the schedules, slabs and files rely on that order. |
| Stored retentions | Leave them, warn, or lengthen them. | Lengthen those that are a whole number of 30 days, once, and log each. |

Earlier releases stored only the length. So `'90 days'` becomes 92 days just as `'3 months'` does, which its owner can undo, whereas lost rows could not be brought back.
A mixed one such as `'1 year 1 day'` cannot be told from an everyday `'365 days'`, and is left alone.

The lengthening is a change of its own before views are bound again, since `EMIT FINAL` is bound by committed limits.
