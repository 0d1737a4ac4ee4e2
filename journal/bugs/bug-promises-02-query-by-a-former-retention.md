# A query answered by a table's former retention

**How it showed.** With several shards, a query that overlapped a change of `retention` named a later time, but counted rows that had expired by then, or lacked rows that had not.

**Cause.** A query keeps the table's definition from when it was bound. Neither the planning nor the proposal to the log checked that this was still the current revision.

**Fix.** Both now refuse a query of an earlier revision, and the gateway binds it again, so that the client notices nothing. Pages of tables are read again too.

**Test.** `a_query_is_not_run_by_a_retention_that_has_been_altered_since_it_was_bound` in `crates/cluster/src/tests/local.rs`, and
`a_query_that_races_a_change_of_retention_starts_before_it_or_not_at_all` in `crates/cluster/src/tests/sharding.rs`.

**Cost.** None.
