# A serializable query took minutes on a table with a retention

**Found by** the tester who followed up leads (a model).

**How it showed.** A query of half a second was cancelled after 45 s.

**Cause.** The search ran a join on an inequality without the aggregate that lets the planner rewrite it.

**Fix.** The search is one pass over the table: see [the rule that replaced the guess](../transactions-beside-expiry.md). The transaction took 0.6 s.

**Test.** `a_row_that_a_statement_excludes_fails_it_at_no_stamp` in `testing/program/api/steady_expiry.rs` shows that no part of a query runs by itself.
