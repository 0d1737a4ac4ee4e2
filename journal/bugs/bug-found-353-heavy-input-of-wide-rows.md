# Heavy input of wide rows overran a budget of 256 MiB

**How it showed.** Under `--memory 256MiB`, six clients that sent batches of 800 rows of 10 kB took the process to 290 to 370 MiB, counting the replay after a kill. The limit is 281 MiB.
On a busy machine it takes more clients. With batches of 2 MB, 24 took the process to 280 to 304 MiB, and 48 took one with 512 MiB to 643 MiB.

**Cause.** Several limits ignored the budget. A tick could have 64 MB, the replica and compaction each always had room to fetch two ticks ahead, and another 64 MB could wait for the tables.
A merge also assumed that only the square root of its runs overlap, which for wide rows made its pieces several times their share.

**Fix.** Under a budget of less than 2 GiB, a tick is full at a 64th of the budget for each shard, and twice that may wait for the tables. A larger tick is fetched only once the one before it has been taken.
Under any budget, a segment's bytes are freed as soon as they are decoded, and a merge counts every run of wide rows in full.
The 24 clients now take 215 MiB, and the replay up to 255 MiB. More of their input is accepted too, since it is no longer slowed for an overrun.
Batches of 8 to 19 MB take 216 to 270 MiB, so they leave little to spare, and are still slowed at times. All these figures are of anonymous memory. The pages of a development build's program add about 60 MiB.

A first version had one limit for all live segments. A steady stream of transactions could then have kept all batches out, and a stream of batches every claim of a table lease.
So each precedence has the limit to itself, and its oldest segment is admitted however large it is.

**Tests.** `under_a_small_budget_ticks_are_small_and_are_fetched_one_at_a_time` and `under_a_small_budget_large_transactions_do_not_keep_live_rows_waiting` in `crates/log/src/tests/wide_rows.rs`,
`fewer_rows_may_wait_for_the_tables_under_a_small_budget` in `crates/log/src/flow_control/views_tests.rs`, and
`a_scan_of_many_overlapping_runs_of_wide_rows_keeps_to_its_share_of_the_budget` in `crates/dataflow/src/arrangement/tests.rs`.

**Cost.** With 2 GiB or more, ticks are admitted and read as before. With less, a burst is spread over more ticks, and a replay of large ticks no longer fetches one while it applies another.
The limit on ticks follows the sequencer's budget, even if the workers have more. It is 16,384 narrow rows for each shard at 256 MiB, and a gateway's segments grow while they wait.
Beside workers with 4 GiB, sequencers with 256 MiB cut 32 clients that each await a batch of 5,000 rows from 2.6 to 0.55 million rows a second, and a bulk load from 4.8 to 2.0 million. Nothing was refused.
Marrow's 600 views still take 50,000 scans a second in 1 GiB.

**Review.** The engine and the fault tests measure all resident memory, and not only the anonymous part. By that measure 24 clients with batches of 2 MB peak at 270 MiB, which is allowed.
But batches of 8 to 16 MB peak at 282 to 288 MiB, and those of 19 MB at 311 to 333 MiB. About 55 MiB of each figure are the pages of a development build's program, but a release build also reached 311 MiB in one run.
Under 512 MiB, batches of 19 MB peak at 498 MiB. The second fix below deals with that. Every acknowledged row was there once after a kill.
The limit on a tick keeps the order of the segments of each precedence, and a reader claims room in the order of its ticks, so reading found no way to reorder or deadlock.
The simulation sets no budget, so it was run on new seeds with the limit forced to a few rows, where the least real one is 16,384. At 16 rows all 200 seeds passed.
At 4 rows 2 of 200, and at one row 21 of 400, missed the 2 s that a write may take during a fault, as is to be expected when a tick admits only one segment. No other check failed.

## Batches of 8 to 19 MB

**Cause.** A build whose allocator recorded every large block showed what was alive at the peak. The gateway held a batch four or five times, the replica and compaction once each, and the dataflow two or three times more while it spilled it.
Packing copied its strings twice, and buffers that grew were held twice while they moved. Beside all that, state kept a quarter of the budget or more, since it gave way only after an overrun.

**Fix.** Packing, unpacking and the encoding of a share size their buffers first. Under a budget of less than 2 GiB, an input is large if it passes a 64th of the budget. Such a chunk is spilled in parts of 1 MiB.
Before a large batch is decoded or a large transaction commits, state is evicted to leave room for nine times the input that the gateway holds, though it keeps a sixteenth of the budget. A replica lowers its share likewise when it reads a large tick.
That lasts for 15 s, during which the allocator gives back each block as it is freed.

Batches of 8 to 19 MB now peak at 243 to 263 MiB, and in 30 s two clients got 17 to 37 batches of 19 MB accepted. Four such batches after 200 MB of state peak at 259 MiB, where they took 324.

**Wrong guesses.** Fewer copies alone left the peak at 280 to 302 MiB. Evicting state as well still left peaks of up to 338 MiB on a busy machine, with few large blocks alive.
The likely reason is that the eviction thread, which tells the allocator to give blocks back, was waiting for a sync. Those peaks went once the input itself told the allocator.

**Tests.** `a_large_batch_is_packed_unpacked_and_spilled_without_spare_copies` in `testing/engine/tests/step_memory.rs`, and `pages_make_way_for_a_large_input_before_it_is_copied` in `crates/dataflow/src/arrangement/tests.rs`.
No test covers the allocator's setting, or that the gateway and the replica ask for room.

**Cost.** Under less than 2 GiB, a large input waits for state to be written to disk, and reads of that state are slower until 15 s after the last such input. Anyone who may send large batches can keep the cache that small.

**What remained**, and has since been fixed, is [found-640](bug-found-640-equal-wide-rows-without-a-key.md) and [found-641](bug-found-641-replay-of-large-transactions.md).

**Review of the second fix.** The 24 clients with batches of 19 MB peaked at 241 MiB. Chunks of 5 to 32 MiB, with nulls, negative diffs, no columns or rows of 3 MB, came back unchanged from packing and from being spilled in parts.
They were also unchanged when no part could be written, and on a disk that had room for only the first parts. A build from before the fix read every row that this one had written.
Marrow's 600 views took all of 50,000 scans a second in 1 GiB for a minute, with a peak of 847 MB and right answers.
The heap of the first test grew by 18, 18 and 4 MiB in every run, where it may grow by 27, 27 and 9.

**Check of the tests.** The limits on ticks were lifted, the merge assumed few overlaps again, state ignored large input, and chunks were packed and spilled as before, all in one build.
Each of the six tests that are named above then failed at its own assertion, and passed once the code was restored. The batch took 2, 3 and 4 copies, where the test expects 1, 1 and 0.
