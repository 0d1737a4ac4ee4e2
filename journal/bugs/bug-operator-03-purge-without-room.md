# A purge without room stopped compaction for good

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** No snapshot was published again, and no DROP freed the disks.

**Cause.** The purge had to rewrite its whole table within one snapshot, even if the table was dropped later.

**Fix.** It [goes a file at a time](../room-to-finish.md), and passes over a dropped table.

**Test.** `purges_finish_in_little_room_and_no_snapshot_shows_their_rows_meanwhile` in `crates/log/src/tests/room.rs`.
