# Changing sums in place

**Problem.** Sums and `DISTINCT`s took an eighth of the operators' time on Marrow, and a fifth on `depot_dashboards` and `unhinted_operations`, at 500 to 1,100 ns for each partial sum.
The [cache](hot-state.md) held its rows by column, so a step grouped its input, gathered the old rows, added, wrote them back, joined old and new, and gathered again.
A sum by parcel filled its 2 MiB within seconds, and then looked most keys up in runs. And a checkpoint sorted and packed every cache of a worker in one turn, which stopped a tick for 150 to 300 ms.

The floor is two cache misses for a key, which overlap to some 20 to 50 ns, and the copying of two output rows for each group that changes.

## How it was measured

`cargo bench --bench operators`, with the `quick` profile. **The machine had a load of 100 to 200 on 32 cores**, and two copies of one program differed by up to 30% on different cores.
So every figure here is of a single run, and should be measured again on a quiet machine. The checksums of all output were equal in every run.

- *In turn* means four workers, a retention of 20 s and about a third of the full rate. Its figures are the operators' wall time, in cores. The other operators are given beside them, as a gauge of the machine.
- *Side by side* means that the variants ran at once on the same two cores, with two workers, a retention of 7 s and half that rate. Its figures are the CPU time of all workers and collectors. Differences under 5% mean little.

## What was built

| change | why |
| --- | --- |
| A record of consecutive words for each group, under a hash table (`KeyedRecords`). A step copies the records that it touches, adds to them, and builds each output column once. | A key costs two misses, and not one for each column. |
| A probe finds its slot first, and prefetches the record that the slot names. | The first version prefetched the record in a key's first slot, and took 58 ns a key. About a fifth of the keys are in a later slot, and each waited for memory. |
| A cache may double, up to 8 MiB, if three keys in four have been seen before. Keys without a row are dropped first. A full cache is written out a piece at each step. | Sums by parcel fit, and need no lookups while every key is cached. |
| A worker stops summing before the exchange for 15 chunks, after one that lost under an eighth of its rows. | Where keys are many, the first grouping removed nothing. Numerics are always summed, since each partial sum must be encoded. |
| `Chunk::group` uses an array where the keys are numbers in small ranges. A gathered column of numbers takes one allocation and not two. | Neither was timed by itself. |

These, with [shortlists](shortlists.md), the first probe and caches of up to 16 MiB, in turn with 22b5ea65:

| workload | sums | `DISTINCT`s | the other operators, without top-k | state, MB |
| --- | --- | --- | --- | --- |
| Marrow with barcodes and expiry | 0.29 to 0.25 | 0.020 to 0.011 | 1.49 to 1.72 | 350 to 385 |
| `depot_dashboards` | 0.77 to 0.48 | 0.63 to 0.33 | 3.58 to 2.89 | 628 to 896 |
| `unhinted_operations` | 1.11 to 0.81 | 0.52 to 0.37 | 3.45 to 3.34 | 440 to 737 |

That is about 0.7 of the time, where we had aimed at a third. What is left of a small sum is mostly the cost of a turn: cold state, an exchange and a dozen allocations.

## How large a cache should be

Side by side, with a first rule that let a cache grow if a fifth of its keys came back:

| the most for one cache | `depot_dashboards`: cores, MB | `unhinted_operations`: cores, MB |
| --- | --- | --- |
| 22b5ea65 | 2.18, 179 | in another run, 160 MB |
| 2 MiB | 2.02, 200 | 2.20, 191 |
| 8 MiB (chosen) | 1.92, 250 | 2.13, 207 |
| 16 MiB | 1.87, 305 | 2.12, 265 |

A cached group takes about 45 bytes where a run takes 5, so this is a real trade. It is bounded for each operator, and so matters most where little else is held, as in these runs.
**Wrong guess:** we expected the stricter rule of three keys in four to keep large `DISTINCT`s small. It saved 2 MB of 252, since a row that is updated brings its key twice.

## Checkpoints

| option | why, or why not |
| --- | --- |
| Write some of each cache at every step, so that little is left. | Every busy group would again be packed and merged many times between checkpoints. |
| Have the worker write the rows a piece at a turn, once the checkpoint is asked for. | It spreads the same work over the worker's next ticks. |
| Take the unwritten rows unsorted, and let the first thread that needs their run make it (chosen). | The worker only copies rows. It adds the same run to its trace later, so nothing is packed or saved twice. |

A test counts that the worker sorts and writes nothing for an image. We have not timed a server's ticks around a checkpoint.
An operator that must write a later run before the checkpoint has made this one makes it by itself, or waits for it.

## Sums that a join reads

Such a sum is still written to a run at each tick, which was 0.8% of all samples on `unhinted_operations` and 1.0% on `text_keyed_network`, without the merges.
`experiments/sums-in-key-tables.patch` makes it a key table, which a join can read at any time, and does the same for the winners of a top 1 that keeps losers. Side by side, in cores:

| | `unhinted_operations` | `text_keyed_network` |
| --- | --- | --- |
| the cache, and runs (kept) | 1.93 | 2.45 |
| joined sums in key tables (`SUMT=1`) | 1.93 | 2.45 |
| the winners of every top 1 in key tables (`TOPT=1`) | 1.96 | 2.52 |

Neither gained anything. We suppose that unpacking and packing a busy group at each tick costs what a small run does. So there are still two structures: the key table for many keys that each change seldom, and plain records for sums.

## Sorting

Sorting took 8.6% of all samples on `unhinted_operations`, and 12% on `text_keyed_network`.

- The numbers that stand for rows are now put in buckets by their leading bits, and finished by insertion. Side by side on Marrow that made 1.76 cores 1.72, which is within the noise. Sorting those numbers had been 3.7% of the samples.
- Many strings under one key are now sorted as numbers, made of the bytes that follow their common prefix. That part went from 7.5% of the samples to 6.3%, where we had expected half.
  Much of the rest checks that the rows of one rank have one key.

## Not done

Numeric sums are decoded and encoded once for each group and step, as they did not show in any profile. Repeated text does not travel as codes. Packing text is still 9% of `text_keyed_network`, and unpacking long strings 4%.
A dictionary's hash table with four times the slots gained nothing: 3.4% of the samples, against 3.1%.
