# One small batch for a wide table killed the server at every start

**How it showed.** A batch of 3 MB set two of 151 columns in 100,000 rows. It was acknowledged, and then took 1,000 MiB
of a budget of 768 MiB, again at each start.

**Cause.** A batch could have 256 MiB of cells whatever the budget, and the gateway, the replica and compaction each
hold them.

**Fix.** An input's cells may take a sixteenth of `--memory`, from 32 MiB to 256 MiB, and a larger input is refused
before its cells are made. What rows take beyond four times their input is also charged to a budget until they have
their stamp, so that several such batches do not add up at the gateway.

**Test.** `a_batch_whose_empty_cells_would_not_fit_the_memory_is_refused`, in `testing/program/api/ingest.rs`.

**Cost.** With less than 4 GiB, a batch for a very wide table must have fewer rows, and may get 429.

**What remained.** Below 512 MiB, a run of the largest batches that are allowed can still overrun the budget. Under 256 MiB, four clients sent batches of 13,000 such rows for 5 to 30 s.
A release build peaked at 286 to 329 MiB in eight runs, where 281 are allowed, although most batches got 429. A restart took at most 118 MiB. Under 512 MiB the same load peaked at 417 MiB.

**An attempt that was not kept.** A profile showed spare copies of each batch's 32 MiB of cells in three places: where a table without a key matches a batch with its own rows, where the replica divides a batch
among its threads, and where the gateway decodes a batch only to refuse it. With all three removed, eight runs of 5 s peaked at 222 to 261 MiB, but a run of 25 s still peaked at 307 MiB.
Nothing keeps the gateway, the replica and compaction from holding different batches at the same moment. Making compaction wait did not help, and neither did having the allocator give memory back at once.
We left the change out, since it did not end the overrun, altered how every table without a key takes its rows, and gave more batches 429.

**The fix in 0.4.0.** (K46) An input that expands far waits up to 3 s until [the tree of reservations](../one-tree-of-reservations.md) has room for its copies. The case peaks at about 280 MiB. That is the whole resident size of a development build, of which 69 MiB are the program's file. Only the reproduction measures this.
