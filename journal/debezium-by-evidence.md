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

**Tombstones.** An option for the key's format would leave the default wrong. Comparing each record's key with its row's also catches a topic that is keyed by another column. It costs a second decoding of each key, only for tables that take deletes.
A tombstone that comes before any record with a value cannot be checked.
