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
