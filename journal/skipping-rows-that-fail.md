# Skipping the rows that fail, and finding them

**Problem.** One `'12,5'` took a bill away from 2,000 customers, and nothing named its row. Only the chosen options were built.

## Skipping

| option | verdict |
| --- | --- |
| Keep the plan, and let readers ignore its errors. | Beneath a join, [an error travels](errors-that-travel-with-their-rows.md) with its whole group, so one scan would cost a customer's total. Every reader and sink would need to know. |
| Make each failure a null. | The row would be counted and not summed. It also hides the operands by which the planner finds joins and bands. |
| **Put a filter before each expression that can fail.** | Chosen. It is a rewrite of the bound query (`crates/sql/src/algebra/skipping.rs`), so no operator, lookup or sink changed. If it leaves a gap, the view fails, and is never wrong. |

The filter for a join's key goes to that side, or counting its rows would take a cross join. For the same reason an overflow in a band's condition is not skipped.

## Counting

A hidden view for the count would have to follow every replacement, purge and renaming. So the count is an error of the view with a fixed message, which the planner adds beside the plan as it does a [guard](refused-rows-fail-views.md).
It is then exact at each time, passes to the views above, and is in checkpoints, with no new format. The feed keeps it from readers, and leaves it out of its checksums.

## Finding

To carry a row with each error would cost every view that can fail, and a million bad rows would be a million errors. `SHOW ERRORS` instead rewrites the view as if it skipped, and runs one query for what each filter rejects.
It keeps the messages that the view really has, since a strict view forgives rows that a later join excludes.

**Check.** The random nests of `testing/engine/tests/writes/excluded_rows.rs` run as a strict view and as one that skips. The second must always answer, the bad row must be named exactly when the first fails, and once that row is mended the answer must be PostgreSQL's.
That held for 700 seeds. We also gave each of 156 views of the stories a second form that skips. None was refused, and none differed where nothing was skipped. Three failed, each for a reason that the manual lists.

**Cost.** The server's CPU seconds to create `sum(kg::numeric)` by 2,000 customers over 2 million rows, one of them bad, in the `dev` profile on a busy machine, alternately:

| | creating the view | `SHOW ERRORS` |
| --- | --- | --- |
| strict | 2.96, 3.13, 2.22 | 1.26, 1.18, 1.06 |
| skipping | 3.75, 3.65, 3.52 | 1.34, 1.02, 1.21 |

## Infinite dates and NaN were not built

Storing, comparing and printing them is easy. The trouble is that a subtraction of timestamps, `extract`, `age`, and a cast of a bounded `numeric` to an integer are declared unable to fail, and the planner relies on that.

| option | what speaks against it |
| --- | --- |
| Let them fail. | Every view with a dwell time gains error nodes and carried columns, the main job's too, and the rewrites for bands and for `now()` no longer apply. |
| Give null. | `valid_to - now() > '1 day'` would silently leave out every open-ended tariff. |
| Add infinite intervals and numerics, as PostgreSQL 17 has. | The casts to integers can then fail, so the first objection returns. |
| Check only the operands that may be infinite, by where they come from. | This is the one to build. An event time never is infinite. It still changes the plans over other time columns, so the rewrites must first learn to see through the check. |
