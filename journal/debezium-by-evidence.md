# Following Debezium by evidence

**Problem.** A source [guessed from events](following-debezium.md) what had happened upstream: from the places of columns, the marks of snapshots and 3 s of silence. Each fix left a sibling. With the real Debezium, a filtered snapshot deleted
990 rows of 1,000, a failover lost three changes, and a dead connector passed for fresh. The shipped file also made PostgreSQL 18 refuse the application's updates, and held all the WAL of a quiet database.

**Choice.** A script in the database sends what events lack, as logical messages, and the source keeps one rule: its table is exact if a whole snapshot began after the last fault and lacks none of its rows. Only an announced snapshot may delete those.
Debezium's own clock dates events, messages and notifications, so no positions are compared across topics or timelines. Nothing was timed, except that a `DDL` statement on a followed table took 11 to 47 ms in all on a busy machine.

| to install the script | why not |
| --- | --- |
| A step of its own. | The file alone would give a source that refuses to run. It remains for a role that is not a superuser. |
| `heartbeat.action.query`. | It first runs after the snapshot, too late for the replica identity. |
| `database.initial.statements`. | Chosen. It runs before the publication and the slot are made. It costs a generated copy of the script in the file, which a test compares. |

| to see a migration | why not |
| --- | --- |
| Send each statement's tag, and stop. | Adding a column that is null, or tomorrow's partition, would stop the source. |
| Send shapes, and compare them in the source. | A change between the snapshot and the first shape has nothing to be compared with. Whether a new partition has rows is known only upstream. |
| Store the position of each change upstream, and compare it with the snapshot's. | A transaction that began before the snapshot can commit after it, and positions go back after a restore. |
| Keep the last shape upstream, and send the differences. | Chosen. Rewrites and truncations have triggers of their own, since a new file is also what `VACUUM FULL` gives. |

| to see that Debezium has skipped changes | why not |
| --- | --- |
| Take any later snapshot for that. | A blocking snapshot skips nothing, and its notifications are the same. `snapshot.mode=no_data` skips without one. |
| Compare the point where a timeline branched with Debezium's position. | The source sees one table. Debezium may have gone further for another, and that is just the case that loses rows. |
| Number the heartbeats, and send one whenever Debezium connects. | Chosen. That one precedes a new slot or snapshot, so its number is lost exactly if a part of the WAL is. Another timeline always stops the source, unless PostgreSQL's synchronized slots rule the loss out. |

| to check the connector's settings | why not |
| --- | --- |
| Ask Kafka Connect. | It needs another address and secret, the answer holds the database's password, and it says nothing of the settings under which a backlog was written. Not built. |
| Go by their effects. | Chosen. The publication shows filters and skipped operations, the shape shows which columns and key the events should have, and a header vouches for the rest. It misses a snapshot's own `SELECT`, a filtering transform, and operations that are skipped only later. |

**Holding events back** until a heartbeat has passed them would make the stop exact to the event, and add up to 3 s to every change. The source instead reads the evidence to its end before each commit, which costs four requests to the broker.

**Sources of 0.4.0** have no evidence behind their rows, so they become inexact. Stopping them at the upgrade would have broken programs that work. Keeping the guesses for them would have kept the code. They lose the stops that the guesses gave, and the changelog says so.

**What a tester found.** Each of these was seen with the real PostgreSQL, and the first with the real Debezium.

| find | cause and cure |
| --- | --- |
| A row was inserted, its partition truncated, and the table mended. Debezium was then killed before it had saved its position. The row came back for good, in a source that was `running`. | Debezium repeated the insert and the fault, and only the fault was passed over as a repeat. Now it counts again. Passing over the events too would need positions that compare across snapshots. |
| With 2,000 tables and a table of 2,000 partitions, `CREATE PUBLICATION` kept them locked for 119 s, `TRUNCATE` of the latter took 63 s, and any `CREATE TABLE` 0.1 s. `ALTER TYPE` and each minute's heartbeat reviewed every table in the same way. | The queries read whole catalogs for each table. They now take 8 s, 3 s and 5 ms, on a busy machine. Turning off the planner's scans did not help by itself: the recursive query for partitions had to become a function, and some joins subqueries. `ALTER TYPE` reviews only tables that have a type of the user's. |
| `pg_dump` failed for the database's owner. | It had no rights on the schema. Every role may now read it, and none may call its functions. |
| A table without a key, with a generated column and in a publication of the user's, could no longer be updated. | The script took its full identity away. |
| A migration under `REPEATABLE READ` was reported a minute late if another had overtaken it. | The failure to store the shape took the message back. The heartbeat now reports it a second time instead. |
| A concurrent detachment that was cancelled was never reported, though its rows were gone. | The partition still counted. No trigger runs then, so the heartbeat reports it within a minute. |

Two `SERIALIZABLE` migrations can still conflict on the stored shapes. Leaving the writes to the heartbeat would make each new partition look as if it had come with rows.

**Tombstones.** An option for the key's format would leave the default wrong. Comparing each record's key with its row's also catches a topic that is keyed by another column. It costs a second decoding of each key, only for tables that take deletes.
A tombstone that comes before any record with a value cannot be checked.
