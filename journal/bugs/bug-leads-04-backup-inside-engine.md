# A backup within an engine's folder was swept away

**How it showed.** A backup to a store's `blobs` folder, or to the `tables` folder of `serve`, succeeded. Some minutes later it lacked files.

**Cause.** Only the top folder of `serve` was refused, and compaction deletes by name whatever it does not need.

**Fix.** A place is refused if it, or any folder above it once links are followed, belongs to a server or a node. In a bucket, a place is refused if a
log's manifests are there, or in the prefix whose `tables`, `snapshots` or `segments` it is in.

**Test.** `no_backup_goes_where_an_engine_deletes_files` in `testing/program/api/backups.rs`.

**Cost.** A subfolder of a data folder can no longer take new backups. Those that are there can still be restored.
