# A row was copied out after it had expired

**Found by** the tester of histories (a model).

**How it showed.** `INSERT ... SELECT`, an expiry and then `DELETE` committed.

**Cause.** Rows were searched for only in tables that the transaction had already aimed a write at.

**Fix.** The commit decides which tables matter, and one that was not searched is a conflict, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_read_counts_once_a_later_statement_makes_it_matter` in `testing/engine/tests/writes/expiry.rs`.
