# Views failed on rows that their queries exclude

**Found by** the review of the known issues (a model).

**How it showed.** A row that only a `LIMIT`, a `NOT EXISTS` or a recursion excluded, or that overflowed in a subquery, failed the view.

**Cause.** An error was raised where it arose, unless a search for partners could excuse it.

**Fix.** Now [errors travel with their rows](../errors-that-travel-with-their-rows.md). That entry has the cases that remain.

A key cannot travel, so the search for partners guards it. That search now takes for the partners of a subquery only the rows that may get past a `LIMIT`.

If that `LIMIT`'s order can fail, the rows for which it does are partners too, and displace no others.

An outer join's condition on its right side alone was meant to travel, but did not: the filter that the pass made of it was missing from its list of parts that can fail. Beside another error that did travel, it was then computed for every row, which failed a query that 0.3.0 answered.

**What is left.** A key still fails for a row that only a later `LIMIT` or another value which can fail excludes. No answer is wrong, and SQL leaves open whether such a row is computed.
Of a tester's six random queries that 0.3.0 had answered, one still fails. It joins a subquery that fails by itself in both releases, and is answered once a scalar subquery is taken out of its select list. We did not find out why.

**Test.** `a_limit_guards_the_keys_in_a_subquery_of_the_rows_that_it_excludes`, `a_limit_whose_order_can_fail_still_guards_the_keys_of_a_subquery` and the test after it in `testing/engine/tests/writes/values.rs`, and `testing/engine/tests/writes/excluded_rows.rs`.
