# Two slow views held back the input of other tables for 10 s

**Found by** the author of the manual (a model).

**How it showed.** After one `INSERT` of 990,000 rows under two careless views, batches for another table waited for 10 s.

**Cause.** A view was allowed time for its whole tick before it counted as stuck.

**Fix.** Such views are [found by their operators](../costly-operators.md), and the wait is about 1.5 s. **That rest is open,** as is the delay that a very wide change causes, which is speed work.

K72 stays open too. Promise 6 forbids input to wait for one view, so a view that alone cannot keep up can only lag. A root shard has no rows to measure a view's cost by.

**Test.** `views_that_are_known_to_be_costly_hold_back_neither_input_nor_a_replay_for_a_heavy_tick`, and `testing/known_issues/limits/entry-73-slow-views-hold-back-other-input.py` for the rest.
