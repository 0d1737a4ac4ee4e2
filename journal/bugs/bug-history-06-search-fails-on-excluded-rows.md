# A query failed only under `SERIALIZABLE`

**Found by** the tester of histories (a model).

**How it showed.** A cast failed on a row that a join excludes.

**Cause.** The search ran a part of the query without the join above it.

**Fix.** No part of a query is run by itself any more: see [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_row_that_a_statement_excludes_fails_it_at_no_stamp` in `testing/program/api/steady_expiry.rs`.
