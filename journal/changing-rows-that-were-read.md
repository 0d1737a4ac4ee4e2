# An `UPDATE` reads at one time and is stamped at a later one

**Problem.** The log takes blind writes. `UPDATE t SET n = n + 1` reads at a complete time and gets its stamp a tick or two later, and another
gateway may have written the row in between. The tables that people want to correct are often the very ones that a stream is filling, and that
stream must pay nothing while nobody is correcting.

**Options.**
| option | under a steady stream | what it costs |
| --- | --- | --- |
| write blindly | works | loses updates |
| admit the rows only if the table is unchanged | never commits: every tick changes it | nothing |
| the same, by key | commits, but misses rows that newly match the `WHERE` | a hash of every key in every notice, on the main path |
| compare-and-set in the table's operator | works for one row | workers would have to agree on a transaction, and the fold would have to repeat their verdicts |
| lock from the first `UPDATE` until `COMMIT` | works | one idle `psql` stops the stream |
| check by table, and on losing, hold the table for one more try | works | the stream waits for as long as the statements take |

**Choice.** The last. The sequencer already knows which tables each segment has rows for, so the check is a look-up. It alone keeps answers
right. The hold, a *turn*, is only for getting in, and so may lapse, or be forgotten by a new sequencer, with no harm done.

A check by table would fail every `BEGIN; UPDATE; COMMIT` on a busy table, and that is what psycopg sends by default. But a client knows of its
transaction only what it was told. So the gateway keeps the statements and a digest of each answer, runs them again in the turn, and refuses only
if an answer differs. That is as precise as a predicate lock, and needs no notion of one.

**What it costs.** `bench/scripts/changing_rows.py` on `ca0dded`, `serve` with 4 workers on a busy machine, two runs. Four producers each keep a batch of
500 rows in flight to the table, while some clients add one to the same row. None was refused.

| rows in the table | clients | updates a second | an update, median ms | a batch, worst ms |
| --- | --- | --- | --- | --- |
| 10,000 | 0 | | | 57, 61 |
| 10,000 | 1 | 20, 20 | 51, 51 | 61, 60 |
| 10,000 | 16 | 315, 257 | 50, 53 | 62, 58 |
| 5 million | 1 | 5, 5 | 210, 213 | 65, 67 |
| 5 million | 16 | 11, 12 | 1,407, 1,269 | 100, 110 |

The end of a turn doesn't wait for the next tick, so contention makes more ticks, and every view pays for each. Beside Marrow's 600 views at 50,000 scans a
second, 16 clients made 30 and 37 updates a second and raised the engine's CPU from 25 and 22 s to 36 and 44 s. The p99 was 149 and 145 ms with them, and 166
and 2,096 without, on a machine so loaded that only the first of those means much.

**Wrong guesses.**
- We meant to guard every table that a statement reads. Then `INSERT INTO summary SELECT ... FROM scans` would hold up all scans, or never commit.
  As in PostgreSQL, a table that is only consulted is read as of the statement's start, unless the transaction is `SERIALIZABLE`.
- We meant to leave plain `SELECT`s out of the second run. But `UPDATE tickets SET n = n + 1; SELECT n` is safe in PostgreSQL, by its row lock, and
  here two clients would have been shown one number.
- With the extended protocol a lone statement is answered at `Execute` and commits at `Sync`, so it had always "told" the client something. If the
  `Sync` has already arrived, we now commit first.
- We trusted the simulation to notice a sequencer that starts from a fold and takes older writes never to have happened. It missed that planted bug in
  4,000 schedules, so a test now aims at it.

**Look again** when a one-off query can look a key up in a table's arrangement. A turn would then last a tick or two however large the table.
