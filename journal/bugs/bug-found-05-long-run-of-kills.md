# Two minutes of kills dropped every live query

**How it showed.** A server was killed every three seconds, and a subscriber resumed after each restart. After two minutes it got 410.
The fault suite showed the same with faults that keep ending whole machines, which was first noted as found-17.

**Cause.** A start counted against the live queries unless the replica ran for ten seconds, even if they had all caught up and been served.

**Fix.** A start has also lasted once every live query is complete at the time that the log had reached when the replica caught up.
Such queries have got through all that the last process saw, so they did not end it (`crates/cluster/src/replica/failed_starts.rs`).
The driver looks at every turn. A first fix looked once a second, and was broken by a kill every fifth of a second.
All live queries are still dropped if, for two minutes, no start lives for ten seconds or sees every one of them catch up.

**Test.** `a_short_start_counts_only_against_live_queries_that_have_not_caught_up` in that file. The test that live queries are
dropped in the end now writes the record of three failed starts, since a real start of its server lasts at once.

**Cost.** A live query that ends the process only after it has caught up, and outside any operator, is no longer dropped by this rule.
One that a subscriber creates again after it was dropped may keep the process down for another two minutes.
