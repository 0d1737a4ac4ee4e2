# A sound live query was stopped while its replica was rebuilt

**How it showed.** The fault test `one_process_recovers_from_damaged_and_missing_files_of_state` failed on an overloaded machine. A server with a budget
of 1 MiB had lost its checkpoint, and six of its views needed 37 s to be computed again. A live query like them was stopped because "it keeps falling behind".

**Cause.** The rule of [access-17](bug-access-17-slow-live-queries.md) compared a query with the tables alone. While a query is computed again, its
complete time stays where the former dataflow left it, so it seems not to gain. Nor did it count that views were as far behind.

**Fix.** A live query is judged only once it has passed the time at which its replica caught up, and only by how far it is behind the slowest view.

**Test.** `a_live_query_is_not_blamed_for_a_rebuild_or_for_a_lag_that_views_share` in `crates/cluster/src/replica/live_lags.rs`. The fault test is unchanged.

**Cost.** A slow live query is stopped later after a restart, and not at all while a view is as slow as it is.
