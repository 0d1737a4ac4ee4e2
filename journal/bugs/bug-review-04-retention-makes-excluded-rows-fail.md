# A retention made writes fail on rows that they exclude

**Found by** the reviewer (a model).

**How it showed.** `UPDATE` and `DELETE` failed on a cast that succeeds without the retention.

**Cause.** The error of the search, which lacked the filters above it, became the statement's.

**Fix.** The search reads only event times: see [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_row_that_a_statement_excludes_fails_it_at_no_stamp` in `testing/program/api/steady_expiry.rs`.
