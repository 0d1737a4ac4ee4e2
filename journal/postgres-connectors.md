# PostgreSQL in and out

**Problem.** The only way in from PostgreSQL was Debezium and Kafka, which splits a transaction over several stamps and cannot carry an unchanged
large value or a `TRUNCATE`. There was no way back. The source must keep every transaction whole, although a snapshot or a single
transaction can be larger than memory, and although one commit to our log is one segment that a gateway and each replica hold in memory.

## Changes that are too large for one commit

None of the rejected options was built. They were judged by reading the code that each would change.

| option | why not |
| --- | --- |
| Apply them over several stamps. | Views would show half a transaction. |
| Store many segments, and let one tick admit them all. | Replicas apply ticks in order, so a snapshot of 100 GB would stop every view for as long as it takes. Compaction and readers hold a whole tick in memory too. |
| Apply them over several stamps, and declare none of those complete for the views concerned. | A subscription to several views takes the least of their complete times, which could fall inside the gap. So could an ad-hoc query or a read `as_of`. |
| Stop, and report that the transaction is too large. | PostgreSQL keeps its WAL until somebody acts, and the only remedy is a snapshot anyway. |
| **Load a snapshot into staging tables, and swap them in with one catalog change.** | The views that read the tables are computed again, and reads of them wait. |

The first snapshot needs such a mechanism in any case. With it, whatever the stream cannot give at one stamp has one answer: a large transaction, a large
`TRUNCATE`, a column that is added with a default (for which PostgreSQL writes no WAL), a new table in the publication, and a lost slot. Loading uses
ordinary commits, so it is bounded and is slowed by backpressure like any backlog, and the swap reuses the path by which `PURGE` renews views.

A swap drops the old table, so nothing but the source may write to it, and the source takes over only an empty table.

The cost falls on a view that joins a replicated table with a large stream, which is unreadable while it is computed again. Look again if such transactions
turn out to be routine. The next step would be to build those views as shadow views before the swap.

## Unchanged large values, and `TRUNCATE`

Requiring `REPLICA IDENTITY FULL` would make every update log its whole old row, and many users may not alter their tables. An operation in the log that patches a row would
have to be understood by workers, compaction and backups. The source instead queries its own table. That is safe because it is the only writer
and has one commit in flight. The same query gives the rows that a `TRUNCATE` deletes.

## The slot

The source commits the LSN of an idle slot to our log before confirming it, which costs one small commit a second while other tables change. In return, a
slot that is ahead of the log always means that changes were lost, whether to another client or to a restored backup.

Each snapshot has its own slot, with the snapshot's number in its name. With one name, an instance that had been paused could wake up and drop its successor's slot.

## The client library

`tokio-postgres` has no replication mode. `pgwire-replication` streams a slot, but the snapshot must be read in the transaction that creates the slot, and the sink needs
`COPY`, so it would have meant two clients with two set-ups of TLS. We wrote one connection on `postgres-protocol`, which supplies SCRAM. It also bounds the size of a message.

## Finding the row that a sink must delete

| option | why not |
| --- | --- |
| Make the user name a key. | Many views have none, and a wrong one loses rows silently. |
| Add a column that holds a hash of the row. | The table would not equal the view, and `SELECT *` would show the column. |
| **Index the expression `hash_record_extended(ROW(...), 0)`.** | It needs PostgreSQL 14, and a changed row is a delete and an insert. |

The sink counts the rows that each delete removes, so it notices when somebody else has changed a table. Its position is a row of a table in the same database, which each transaction
updates on the condition that the row still has this instance's number.

## Measurements

`bench/scripts/postgres.py` ran against a cluster of 12 processes and PostgreSQL 15, all on one machine of 32 cores with their data in memory. The machine was shared, with a load
average of 77 to 120, so an idle one should do better. Latency runs from just before an upstream commit until a reader sees its effect in the sink's table. Each row is one run of 15 s, with about 290 probes.

| pgbench, transactions a second | row changes a second | p50 ms | p99 ms | worst ms |
| --- | --- | --- | --- | --- |
| 994 | 4,000 | 93 | 124 | 135 |
| 5,011 | 20,000 | 108 | 194 | 210 |
| 7,886, which was all that pgbench reached | 32,000 | 112 | 227 | 302 |

The snapshot of 2,000,000 accounts was readable 3.3 s after `CREATE SOURCE`. We did not find the source's own limit, because PostgreSQL was slower.

Single transactions that insert rows of four columns and about 100 bytes were sent to `deltaflow serve` on the same machine. A view that counted them never showed part of one.

| `--memory` | rows | applied as | seconds after the commit | peak memory of the process |
| --- | --- | --- | --- | --- |
| 1 GiB | 100,000 | one commit | 1.4 | 178 MiB |
| 1 GiB | 180,000 | a snapshot | 1.4 | 213 MiB |
| 1 GiB | 3,000,000 | a snapshot | 7.4 | 323 MiB |
| 4 GiB | 500,000 | one commit | 4.6 | 558 MiB |
| 4 GiB | 600,000 | a snapshot | 3.4 | 558 MiB |

**A wrong guess.** We expected killing gateways under load to expose a source that confirms too early. A planted bug survived that, because the window is only a tick in each second. It also
survived a stopped log while PostgreSQL was killed too, since PostgreSQL then forgets recent confirmations. The fault test now has a stage that stops the log and leaves PostgreSQL running.

## Random workloads after the last fixes

Two random workloads were run on new seeds, for 200 s each, after the fixes of found-331 and found-460 to found-464. Neither gave a wrong answer, and every connector caught up.

| workload | seed | on | answers compared |
| --- | --- | --- | --- |
| Transactions through a source, views and a sink, with pauses and crashes on both sides | 4601 | `serve` | 5,622 |
| The same | 4602 | a cluster of 12 | 5,372 |
| Operations on two archives, with alterations and outages | 4603 | `serve` | 448 |
| The same | 4604 | `serve` | 540 |
