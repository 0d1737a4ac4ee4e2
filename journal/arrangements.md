# What an arrangement is made of

**Problem.** Stock differential kept 4.0 to 4.5 cores busy on five of Marrow's queries with native Rust types, and grew by
32 bytes a scan for one index of the scans. Byte rows, which SQL needs, arranged at a third to two thirds of that speed. We
have fifty shapes, ten large indexes, and a goal of 8 cores and 48 bytes a scan in all. State must also be checkpointed
incrementally and go to disk, so its form had to serve all three from the start.

**How we knew.** Earlier measurements (on a 32-core Xeon): 28% of stock time went to seeking keys through cursors in every
batch of a spine. A hand-written hash map was 2 to 3 times faster, but stalled 650 ms when it doubled, and has nothing
immutable to checkpoint or spill.

**Options.**

| option | why, or why not |
| --- | --- |
| stock `OrdValBatch` over byte rows | 54 to 94 bytes a row and 0.5 to 0.8 M rows/s a worker (earlier findings) |
| differential's columnar trace | slower still, and its spill is no index (earlier findings) |
| hash maps updated in place | fastest for small state; a checkpoint must copy them, and they can't spill |
| differential's spine and agents, over batches of our own (chosen) | below |

A run is sorted by a number made from the key and then by the other columns, and cut into pages. (That number was at first a
hash, as it is in the figures here: see `journal/keys-in-order.md`.) A page is bit-packed, and has an exact index of the numbers that it holds. Operators look up a tick's keys at once and unpack the
matches a column at a time. One structure serves joins, sums, distinct, top-k (rows under a key are in `ORDER BY` order) and
rows waiting to expire (no key, ordered by due time).

We don't use differential's `join` and `reduce`. They need a time on every update, yield only after a million results, and
re-read a whole group on each change; restoring them from a checkpoint also takes a seeded trace through a thread-local.

**Measured.** `cargo bench --bench operators`: 400,000 scans a second of commit time, 18 M scans held, 4 workers on an 8-core
VM, single runs. Every version gives the same checksum of all output.

| version | cores | state, MB |
| --- | --- | --- |
| merge by twos; a 9-byte index entry a key | 8.29 | 1,412 |
| merge 4 or 8 runs at once where little cancels; unique keys read from their newest run only; a 3-byte index; strides | 6.83 | 1,193 |
| only exchanges in timely (see below) | 6.22 | 1,193 |
| the same, built for x86-64-v3 and sorting less (the flag was not kept) | 6.05 | 1,193 |

**What failed, and wrong guesses.**
- On paper a merge cost 35 ns a row and level. It was nearer 100: the first merger copied each row seven times (unpack,
  concatenate, gather, concatenate, slice, find the range, pack). Now it is a cursor's piece, sorted: three copies, and no
  code of its own for comparing rows.
- Small, hot state looked free, and was the dearest by the update (1.1 µs for the customers' sums): every run held a −old
  and a +new for each hot key, and a lookup read them all. Hence stopping at the newest run.
- Timestamps truncated to the hour took 35 bits. A common stride makes that 3, and halved the largest arrangement (278 MB
  to 135, with the smaller index).
- We blamed page faults for the time that was missing. Keeping freed memory (`MIMALLOC_PURGE_DELAY=-1`) gained nothing
  measurable; the time was cache misses in the index, and progress tracking (`journal/progress-tracking.md`).

**Compiler flags, again.** Thin LTO, one unit of code generation and x86-64-v3 together took the dataflow in steady state from 4.69, 4.72 and 4.48 cores to
4.38, 4.37 and 4.37 (alternating, 8 workers on an 8-core VM, commit `0184162`). We left them off: 5% doesn't pay for much slower
builds and a program that dies on an older processor. Whoever builds for known machines can have it with `RUSTFLAGS`.

## Against stock differential dataflow

The figures at the top came from a program that we had not kept. `bench/peers/differential` is now that path, written as well as we know how, and
[run in turn with our dataflow](../docs/internals/comparison.md) at `4bcb840a`. These are medians of three checked runs of 8 million scans on 8 cores, in thousands of scans a second.

| queries | scans in a step | ours, from SQL | stock, by hand | ratio |
| --- | --- | --- | --- | --- |
| five | 20,000 | 1,222 | 820 | 1.49 |
| 600 | 20,000 | 861 | 771 | 1.12 |
| five | 200,000 | 1,534 | 1,781 | **0.86** |
| 600 | 200,000 | 1,684 | 1,726 | **0.98** |

**Speed alone does not justify our own batches and operators.** They are ahead at the size of a real tick, and behind in large steps. The stock program has native tuples, bytes for strings,
no nulls and queries merged by hand, which an engine for SQL would not get for nothing. What the comparison shows is that rows
of any type cost us about what compiled types cost there. The rest of the case is the size of state, checkpoints and spilling, which this comparison does not measure.

We tried three plans for the latest scan of each parcel, and kept the cheapest. The figures are user CPU seconds for 4 million scans under the five queries, with the reading of the files.
They are single runs on a busy machine, so the differences are small beside the noise. Without consolidation before each exchange, the chosen plan took 27.9 and 15.4 s.

| plan | steps of 20,000 | steps of 200,000 |
| --- | --- | --- |
| a maximum in the difference, with `count_total` (chosen) | 26.4 | 15.6 |
| the same with `reduce`, whose output is already arranged for the join | 29.8 | 18.4 |
| `reduce` over one arrangement of all scans, which the other join shares | 29.6 | 16.9 |
