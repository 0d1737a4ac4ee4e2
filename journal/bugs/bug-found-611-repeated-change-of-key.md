# A change of key that Debezium repeated after a restart of the source could be refused, and its row lost

**How it showed.** Row 1 had a large array, and rows 2 and 3 had null. Each key was raised by one. We restarted the engine and
repeated Debezium's records, as it does after a crash. Row 3 was then missing, even with `REPLICA IDENTITY FULL`. No release had this bug.

**Cause.** The second attempt at [found-330](bug-found-330-null-with-no-earlier-value.md) measured the old row at the delete, and
remembered the result only in memory. After a restart, the repeated delete of key 2 found the large array of the row that had that
key by then, so the create of key 3 was refused.

**Fix.** That attempt was undone. To keep it, the source would have had to store each partition's position in the WAL with its offset.

**Test.** `changes_of_key_that_are_repeated_after_a_restart_lose_no_row` in `testing/program/cluster/kafka/sources.rs`.
