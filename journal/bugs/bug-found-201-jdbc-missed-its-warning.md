# JDBC never showed the warning about its time zone

**How it showed.** A Java program in the zone `Europe/Paris` connected, and `Connection.getWarnings()` gave null, although the fix of found-120 sent a warning.

**Cause.** The warning was sent with the answer to the first statement. For JDBC that is a `SET` of its own, whose warnings it discards.

**Fix.** The gateway sends the last messages of the startup itself, with the warning before `ReadyForQuery` (`finish_startup` in `crates/gateway/src/postgres/startup.rs`).

**Test.** `nothing_that_is_asked_for_on_connecting_is_dropped_in_silence` in `testing/engine/tests/writes/protocol.rs` now expects the warning during the startup.

**Cost.** None.
