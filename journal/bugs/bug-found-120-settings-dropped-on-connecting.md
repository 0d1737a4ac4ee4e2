# Some settings that were given on connecting were dropped in silence

**How it showed.** A client that connected with `options=-c role=reader`, a misspelt `statement_timeout`, the switch `-e` or `replication=database` got an ordinary
session, and no word of it. Neither did a JDBC client whose time zone was not UTC.

**Cause.** Names that DeltaFlow lacks were passed over, since the startup message also has `user` and `database`. So was any word of `options` without an `=`.

**Fix.** Only the parameters that are not settings are passed over. Any other name is refused as `SET` refuses it, and so is an option in another form. As in PostgreSQL, a parameter
overrides an option of the same name. JDBC sends its machine's zone unasked, and refusing it would keep most Java programs out. It is told that the zone is UTC, as before, and now also gets a warning.

**Test.** `nothing_that_is_asked_for_on_connecting_is_dropped_in_silence` in `testing/engine/tests/writes/protocol.rs`.

**Cost.** A connection string that sets something that only PostgreSQL has, such as `work_mem`, must leave it out.
