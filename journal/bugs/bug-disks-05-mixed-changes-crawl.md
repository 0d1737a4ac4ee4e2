# Mixed upserts and deletes made a restore crawl

**Who found it.** The tester of disks (a model).

**How it showed.** A restore took sixty times as long.

**Cause.** Each run of deferred upserts or deletes became a batch, with a tick of its own.

**Fix.** Each piece of a file is netted into its deletes and its upserts.

**Test.** `mixed_changes_are_read_from_a_snapshot_in_few_batches` in `crates/log/src/tests/room.rs`.
