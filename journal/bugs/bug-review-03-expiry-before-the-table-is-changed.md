# A copy kept a row that had expired before `TRUNCATE`

**Found by** the reviewer (a model).

**How it showed.** A transaction copied a table, a row expired, and it truncated the table and committed.

**Cause.** Nothing made up for the earlier reads when a table joined the read set. `CREATE TABLE AS` set no deadline at all.

**Fix.** The commit decides, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_read_counts_once_a_later_statement_makes_it_matter` in `testing/engine/tests/writes/expiry.rs`.
