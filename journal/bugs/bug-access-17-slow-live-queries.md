# A slow live query was never stopped

**How it showed.** A live query that did half a second of work at every tick outlived its subscriber and its role, and kept
checkpoints from being taken.

**Cause.** Lag alone never stopped a live query, and its leases expire by its own time, which fell ever further behind.

**Fix.** A replica whose tables are fresh stops a live query that is over 10 s behind them and has not gained for 20 s. Gateways
drop the live queries of a role that no longer exists.

**Test.** `only_a_live_query_that_keeps_falling_behind_is_stopped` in `crates/cluster/src/replica/live_lags.rs`, and
`a_live_query_is_dropped_with_its_role` in `testing/program/api/intruders.rs`.

**Cost.** None.
