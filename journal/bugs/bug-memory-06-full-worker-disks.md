# Input was accepted until workers with full disks died

**How it showed.** With both workers' disks full, a table's rows piled up in memory until both replicas were killed, and again at every
restart.

**Cause.** Admission knew only how far the replicas lag, and a table is never suspended.

**Fix.** A replica that is over its budget because of state that cannot go to disk reports that it has applied nothing. The sequencer then
admits no rows, unless the other replica has room, in which case the full one resigns. Ticks go on, so reads, expiry and `DROP` still work.

**Test.** `a_table_that_cannot_go_to_disk_is_refused_rows_until_there_is_room_and_its_view_goes_on` in `testing/program/api/suspension.rs`,
and `a_replica_whose_tables_have_filled_its_memory_resigns_only_if_the_other_has_room` in `crates/cluster/src/replica/trouble_tests.rs`.

**Cost.** Rows for every table get 429 while memory is short. The usage that a replica's processes report to their leader has new fields.
They must all have one state version in any case.
