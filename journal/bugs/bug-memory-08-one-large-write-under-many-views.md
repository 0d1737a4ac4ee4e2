# Hundreds of views each held their own part of one large write

**How it showed.** One `INSERT` of 500,000 rows under 300 small views took a process with `--memory 512MiB` to 1,900 MiB or more, again at each start.

**Cause.** A sampling heap profile showed 1,760 of 1,870 live MiB in about 500 chunks that had been read back from the queues' scratch files. Each view's filter passed on
pieces of some 56,000 rows, and the slower operator after it held one between its turns. A part was limited to a fair share, but it was never less than a whole chunk.

An earlier fix had bounded what the exchanges hold back, which was the smaller half.

Three siblings had the same shape, a small amount for each operator with nothing to bound the sum:

| what each operator held | how much |
| --- | --- |
| The part that a join or an aggregate was working on | up to 32,768 rows |
| The piece that a backfill had scanned, or that a join had looked up | 4,096 rows of each run, or 32,768 rows. 300 new views held 220 MiB so. |
| A sum's cache, deferred changes, and the output that waits for the end of a time | up to 2 MiB, 512 KiB and 32,768 rows. Only the first was counted. |

**Fix.** Each of the three kinds is now counted, and shares a fixed fraction of the budget.

- Once the steps under way hold a quarter of a worker's pool, each further step takes a fair share. A chunk that is too heavy is cut, once for all its readers.
- The scans and lookups that are open divide a sixteenth of the budget among their pieces.
- Once caches and buffers hold a sixteenth of the budget, one that has more than its share is written as a run.

**Wrong guess.** At first every operator's input was cut. The sink that reports a table's progress then worked through the write as slowly as the views did, and all other views waited for it.
Sinks, exchanges, tables and indexes take whole chunks.

**Test.** `operators_in_the_middle_of_a_step_share_the_room_for_their_input_but_a_sink_takes_a_whole_chunk` in `crates/dataflow/src/wiring/harness.rs`,
`hundreds_of_buffers_keep_only_a_share_of_the_budget_from_being_evicted` in `crates/dataflow/src/operators/sort_buffer.rs`, and
`many_new_views_read_a_table_in_small_pieces` in `testing/engine/tests/step_memory.rs`.

**Cost.** While memory is crowded, operators work in pieces of as few as 256 rows, and a chunk that is cut is copied once. A single row is still never divided.

One very large write can crowd memory by itself, and smaller parts slowed down a top-k that read all its ties at each step. That was [found-290](bug-found-290-ties-are-read-for-each-part.md).
