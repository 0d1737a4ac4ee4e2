# A lookup lacked a row at a time before its purge

**How it showed.** A lookup that overlapped a `PURGE` named a time before the purge, but did not have the purged row.

**Cause.** A replica that replays the log leaves purged rows out from the start. It began no query meanwhile, but it did publish the tables' indexes.

**Fix.** A table that awaits a purge has no index in the replay (`Catalog::awaits_purge`). Its indexes begin at the tick of the purge, and a lookup runs as a query until then.

**Test.** `a_table_has_no_index_for_lookups_while_a_replay_leaves_out_its_purged_rows` in `crates/cluster/src/tests/local.rs`.

**Cost.** The table's secondary indexes are built after the replay and not during it, so lookups are slower for that long.
