# A single statement conflicted if its `Sync` came late

**How it showed.** An `UPDATE ... RETURNING` failed with `40001` every time if its `Sync` arrived in a later packet.

**Cause.** A statement ended its request only if the `Sync` had arrived already. Otherwise its result counted as seen.

**Fix.** Outside a block, a write waits for the client's next message. Nothing is owed to the client before a `Flush` or a `Sync`.

**Test.** `a_lone_write_does_not_conflict_because_its_sync_is_late` in `testing/engine/tests/writes/protocol.rs`.

**Cost.** None.
