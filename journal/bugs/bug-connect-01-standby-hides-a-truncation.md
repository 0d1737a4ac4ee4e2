# A synchronous standby hid the truncation of a partition

**Who found it.** The tester of the connectors (a model).

**How it showed.** A count that was always 200 upstream was 300 for seconds.

**Cause.** PostgreSQL streams a commit before other sessions see it, so the catalog was read too early.

**Fix.** The source waits until the transactions are visible, which takes one more query for each commit. If `synchronous_standby_names` may mean the source itself, that wait would never end. It then waits only for a transaction whose locks show that it did more than write rows, and fails after 3 s. With that setting, an earlier transaction that only altered a table may still be seen a moment late. A source also confirms each commit at once, where it took up to a second.

**Test.** `a_commit_that_awaits_a_standby_is_not_applied_in_part` in `testing/program/cluster/postgres/changes.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
