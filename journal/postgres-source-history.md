# A source's server may have another history

**Problem.** A standby that was behind was promoted, and someone created the missing slot again. Once the new WAL had passed the source's position, the source resumed, and three changes never arrived.
It looked for its last commit only if the slot was not past that commit, which a slot always is while the published tables are idle. And its slot lacked `FAILOVER`, so even a planned switchover needed a snapshot.

**Options.**

| option | result |
| --- | --- |
| Never confirm past the last commit | An idle table would keep all the WAL. |
| Mark our slot, by confirming only unaligned positions | One less than the position keeps PostgreSQL from shutting down, since it waits for the exact one. One more can skip a commit. Not built. |
| Remember that the slot was once missing | It does nothing for a source that was paused, and condemns one whose name led to a standby for a moment. |
| Take a snapshot after any restart of the server that leaves the slot behind | Sound, but before version 17 that is most restarts, and each would compute the views again. |
| Record the system identifier and the timeline | It covers every promotion and every recovery from an archive. |

**Choice.** The last, with two additions. A timeline is known by its start too, since two restores of one backup both call theirs 2. And a copy that is started like a crashed server keeps its timeline, but
`pg_last_wal_replay_lsn()` goes on saying where its recovery ended. If the server has been started since the record, that must not be before the position.
The record adds about 55 bytes to the offsets. It is there, and not in the rarely written identity, so that it commits together with the position.

A standby's timeline changes under an open stream, so a source that reads one asks for it before each commit, over a second replication connection.

**Upgrades.** An earlier release left no record. If no timeline began before the position, there is only one history, and the source adopts it. Otherwise it takes one snapshot, which also mends changes that were skipped.

**Left.** A copy on the same timeline that has been restarted cleanly, with a slot that someone has created again after published changes, all while the source was away. PostgreSQL gives a slot no identity.

## A table that leaves its publication

The source used to let go of such a table, whose views then answered from old rows with no sign. A swap by renaming was worse, since the source followed the table that had been put aside.
Now each table must be published with the same id, name and row filter, or the source stops until `RESNAPSHOT`. A snapshot by itself would be right for some of these changes, such as a swap under `FOR ALL TABLES`.
But whether the source saw the moment between the two renames would then decide what it did. A change that has been undone still needs only a snapshot.
