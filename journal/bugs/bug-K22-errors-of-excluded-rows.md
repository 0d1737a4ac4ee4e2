# Views failed on rows that their queries exclude

**Found by** the review of the known issues (a model).

**How it showed.** A row that only a `LIMIT`, a `NOT EXISTS` or a recursion excluded, or that overflowed in a subquery, failed the view.

**Cause.** An error was raised where it arose, unless a search for partners could excuse it.

**Fix.** Now [errors travel with their rows](../errors-that-travel-with-their-rows.md). That entry has the cases that remain.

A key cannot travel, so the search for partners guards it. That search now takes for the partners of a subquery only the rows that may get past a `LIMIT`.

**What is left.** A key still fails for a row that only another value which can fail excludes, such as the order of that `LIMIT`, since a partner must not fail. No answer is wrong, and SQL leaves open whether such a row is computed.
A tester's random outer joins gave six failing queries that 0.3.0 had answered, and two still fail.

**Test.** `a_limit_guards_the_keys_in_a_subquery_of_the_rows_that_it_excludes` in `testing/engine/tests/writes/values.rs`, and `testing/engine/tests/writes/excluded_rows.rs`.
