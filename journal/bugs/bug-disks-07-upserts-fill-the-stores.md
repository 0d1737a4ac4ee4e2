# Deferred changes filled the stores for good

**Who found it.** The tester of disks (a model).

**How it showed.** At rest the log held three times its table, and refused input.

**Cause.** All deferred changes had to be applied within one snapshot.

**Fix.** They are applied [a file at a time](../room-to-finish.md).

**Test.** `changes_that_fill_the_disk_are_applied_a_file_at_a_time` in `crates/log/src/tests/room.rs`.
