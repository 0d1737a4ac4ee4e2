# Breaking the key table

**Problem.** [Joins that read in place](no-copy-under-the-same-key.md) and [the key table](key-table.md) with [its wiring](key-table-wiring.md) had been tested only on the cases that
their design suggested. So we read them again for their assumptions, and ran other cases against one server with one or two workers. We found no wrong answer, lost row, panic or hang.

**What we ran.**

| check | extent | result |
| --- | --- | --- |
| Random views of semi, anti, left, full and inner joins, `NOT IN`, set operations and dimensions. They read keyed tables, a top 1 and sums, with null keys, rows of nulls, duplicates, filters that fail and `due < now()`. | 480 views of about ten rows a table, half of them read five times and half three times. A third ran with `DELTAFLOW_KEY_TABLES=all`. | Each answer and error was that of 89c5d235, which has neither mechanism. Twice for each view, it was also that of the same query ad hoc. |
| Five kinds of table against a model, and up to 14 views against their queries, through expiry, added columns and altered retentions. Each restart came just after a checkpoint, by a stop or a kill, with a random number of workers and setting of the switch. | 32 restarts, 11 of them in a run with key tables always off | No difference |

Our first runs restarted every two seconds, and a checkpoint is taken every five. They may have only replayed the log, so they are not counted.

**What we only read.**

- *Locks.* The writer takes the store, and then the pins or the changed keys. A checkpoint takes the last image, and then the store or the changed keys, never both. No read lock is taken twice, and no pin is dropped under a table's lock.
- *A checkpoint that fails* leaves its runs in the last image, so the next saves them. One that is abandoned takes no changed keys.
- *Ids under a rescue.* An id that has a rescued row is not freed, and a new key's first entry in the log is vacant.
- *Equal ranks.* Keys are compared unless they are their own ranks, and then zero is still told from null.

**Wrong guesses.**

- An older version of a table steps only when the newer one sends it a change, so we expected it to miss its expiries after a longer retention. But views are built again when a retention changes.
- A schedule of keys would turn an entry that failed to cancel into an upsert. But the cursor consolidates all the updates of a row in one piece.
- `join_before_window` asks whether a key can fail before the stream's projection is inlined. A key such as `6 / x` might then be computed for rows that are not due, if another view had built the same join.
  No spelling that we tried reported such an error.

**What we still doubt.**

- Nothing here ran on shards, with a backfill of several slices, under a rescue, with a failing disk, or with a leap of several steps.
- A top 1 without a key has one rank in a key table, but in runs its order stands in for the rank. A slice that ended inside such a source would mean different rows to replicas with different settings of the switch. We did not build the case.
- A join that reads a key table leaves out a key's row if any retraction under that key has departed. That is right only while no node with unique keys adds and retracts a row at one time. Tables get one chunk a tick, and sums and tops net their output, but nothing asserts it.
- A probe of a key table takes its lock, so the invariant in `lookup/mod.rs`, that no worker waits for a probe, holds only for runs.
