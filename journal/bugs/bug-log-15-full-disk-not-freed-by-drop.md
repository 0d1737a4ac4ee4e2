# Dropping a table freed nothing on a disk too full to rewrite another

**How it showed.** Upserts to a keyed table filled the stores. A larger table was dropped, and 200 s later input was still refused.

**Cause.** Files are deleted only after a snapshot, and every attempt at one first rewrote the keyed table, for which there was no room.

**Fix.** After a compaction has failed on a full disk, the sequencer's next ten snapshots defer every change that would rewrite a file. Those are
published, so the dropped table's files are deleted, and the rewrite is then tried again.

**Test.** `dropping_a_table_frees_a_disk_that_has_no_room_to_rewrite_another` in `crates/log/src/tests/wide_rows.rs`.

**Cost.** While the disk has no room for a rewrite, the Parquet files show a keyed table as it was before its deferred changes.
