# A restore left a replication slot behind

**How it showed.** After a backup was restored and `RESNAPSHOT` was run, the slot that the source had been using stayed,
and kept PostgreSQL's WAL.

**Cause.** Only slots with lower numbers are dropped, and the restored catalog counted from an old number.

**Fix.** A snapshot's number is above that of every slot that the source has in PostgreSQL.

**Test.** `a_snapshot_drops_the_slots_that_a_restored_catalog_does_not_know` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** None.

**Review.** Backups of a source's first and eleventh snapshots were restored in turn. There followed a `RESNAPSHOT`, a
snapshot that the source took by itself, one with no free slot in PostgreSQL, and one during which the engine was killed.
Each left one slot and the right number of rows. Dropping the source after a restore left none.
