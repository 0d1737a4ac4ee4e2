# Mirroring the small input of a join

**Problem.** Joins took a quarter of the operators' time on Marrow with barcodes and expiry. Most have a small right input, yet each probe was sorted and then searched for in seven to nine runs.
A profile with call stacks was otherwise flat: key tables 14%, merges 20%, maps 7%, senders 7%, indexes 5%.

## How it was measured

`operators` in the `quick` profile, from 09e5c3b9, on a machine with a load of 20 to 110. The builds of one column ran at once, and their checksums were equal. Each build has the changes above it.
The figures are cores of the workers, merge threads and collector, one for each run.

- *Marrow* is `--workers 12 --barcodes --retention 6 --warmup 7 --seconds 6`.
- *Wide* is `--workers 3 --rate 1250000 --tick-ms 100 --journey 15 --warmup 1 --seconds 2`, which gives a worker its share of 5 million scans a second.
- The independent workloads ran on twelve workers at 100,000 scans a second, with a retention of 6 s.

| build | Marrow | wide | depot | unhinted | text-keyed |
| --- | --- | --- | --- | --- | --- |
| 09e5c3b9 | 5.62, 5.64, 4.99 | 6.09, 7.42, 5.58 | 3.05, 3.36, 3.60 | 4.44 | 4.51 |
| mirrors, [foreseen changes](wide-ticks.md) and quicker comparisons | 5.24, 5.20, 4.60 | 5.69, 6.77, 5.12 | | | |
| [wide ticks divided by group, and sorting by digits](wide-ticks.md) | 5.21, 5.15, 4.53 | 5.03, 5.83, 4.50 | 3.04, 3.20, 3.47 | 4.42 | 4.51 |
| [postponed runs](postponed-runs.md) | 5.08, 5.10, 4.42 | 5.01, 5.68, 4.44 | 2.86, 3.12, 3.26 | 4.25 | 4.26 |

The whole server took turns with 2a745218 on 32 quiet cores, under `deltaflow bench --rate 400000 --seconds 25 --barcodes --lateness 15 --retention 20 --warmup 25`. All answers were right.
**That is a gain of 6%, and far from the target of 2.5 cores.** The worst row was later in each pair, and we did not find out why.

| | cores | p99, ms | worst, ms | peak memory, MB |
| --- | --- | --- | --- | --- |
| 2a745218 | 7.16, 7.19, 6.82 | 133, 132, 128 | 168, 175, 142 | 3,288, 3,385, 3,241 |
| with all these changes | 6.75, 6.69, 6.39 | 129, 132, 135 | 220, 182, 172 | 3,459, 3,397, 3,346 |

## Options

| option | why, or why not |
| --- | --- |
| Keep small indexes in key tables. | The planner must know that the key is unique, and each match is still unpacked. |
| An array by key. | It serves only dense numbers. Two of the costliest joins are by barcode. |
| One mirror for each arrangement. | Its readers are at different times, and read different columns. |
| Apply the input's changes to the mirror. | The pieces of a time may give a key two rows for a while. |
| **One mirror for each join, whose changed keys are read again from the arrangement** | Chosen. It assumes only that a key's row changes when a change names the key. |

Only the last was built. Searches of runs fell from 46 for each row of input to 10. By shares of the profile, joins gained about 3 points and maps about 2.5.
The maps now test a short text, and a `LIKE` with one plain part, directly.

**What it costs.** A mirror takes up to 2 MiB for each join on each worker. That counts against the caches' share of the budget, but is not in the operator's reported size.

**Wrong guess.** We expected the independent workloads, with over a hundred joins each, to gain most. They gained 0 to 5%: their right inputs often change, and a step's cold cache costs more than its probes.
A changed key was first priced at two probes, and is now priced at four.
