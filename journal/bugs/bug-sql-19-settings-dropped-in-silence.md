# Settings were dropped in silence

**How it showed.** An isolation level, time zone or date style that was given on connecting was ignored. `RESET ALL` made a
serializable or read-only transaction an ordinary one.

**Cause.** Every error in a setting was discarded on connecting, and `options` knew neither escapes nor dashes in names. A
transaction's modes followed their defaults even after `BEGIN`.

**Fix.** `options` is split as PostgreSQL splits it, and a bad value of a known setting refuses the connection. Only a `TimeZone`
that comes with the `DateStyle` `ISO` is passed over, since JDBC sends the two unasked. So `PGTZ` is honoured or refused too.
A block keeps its modes unless a statement names them.

**Test.** `a_setting_that_is_given_on_connecting_is_honoured_or_refused` in `testing/engine/tests/writes/protocol.rs`.
`a_block_keeps_its_modes_when_their_defaults_change` in `testing/engine/tests/writes/isolation.rs`.

**Cost.** A client that asks for a value which cannot be honoured can no longer connect.
