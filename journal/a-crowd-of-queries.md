# With hundreds of unlike queries, divide the queries and not the rows

**Problem.** `bench/workloads/unlike_views.py` has 600 views that share no template, at 100,000 rows a second. It took 11 cores, and rows
were up to 2.6 s old (`2e0a1c9`), though Marrow's 600 take five cores at four times the rate.

**How we knew.** `cargo bench --bench operators -- --workers 7 --warmup 15 --seconds 15 --recording FILE`, on an 8-core VM at `8ef9ce2`.
With ticks of 50 ms the workers took 8.4 cores, and with ticks of 250 ms 4.1. So the rows cost 3 cores, and the rest was a fixed 38 ms a tick
on each worker: 9 µs for each of 4,091 operators. Every kind of operator paid it alike. An operator gets a few dozen rows on each worker, and
all that it touches has left the cache since the last tick. More workers add to that cost, and share none of it.

**Options**, two runs of each, alternating, with the same checksum of all output.

| option | cores | mean tick, ms | worst | state, MB |
| --- | --- | --- | --- | --- |
| as it was | 8.7, 8.3 | 102, 80 | 228, 188 | 1,549 |
| jemalloc, or tcmalloc (one run each) | 8.6, 10.1 | 85, 145 | 205, 408 | |
| each query's grouping on one worker | 6.3, 5.9 | 55, 50 | 85, 73 | 1,086 |
| and windows above the joins that are there anyway (chosen) | 5.3, 5.6 | 45, 52 | 97, 96 | 1,237 |

The last two rows also have large merges on a second thread (`3245856`), which shortens ticks but whose cores are counted.

**One worker for each.** From 200 different queries on, the rows that a query groups or ranks are sent to one worker, picked by a hash of what is
grouped. Equal groupings are therefore still shared. The other workers' instances of its operators are told at once that nothing will ever come, and
are never woken again. Where four or more queries read one node, its changes go to every worker, so that the filters too run only at home.
Between cells, rows still go by their keys, so a large cluster divides them as before.

**Windows.** Each of four lengths of window had its own copy of each of nine joins. Now a window is applied after a join, if queries with no
window have that join built. We first meant to let windows count towards building it, as other filters do. But then ten views of the last
minute would have had eight hours joined.

**What it costs.** No one grouping can use more than one core of a cell, which is about a million rows a second for a dear one. That is why it waits for
200 queries: by then the whole cell would be saturated at much the same rate. Views that were made before the crowd came keep their plans.

**Wrong guess.** The profile's first line was the allocator, at 9%, and we expected one that reuses blocks sooner to cure it. It was only
where the cache misses happened to land.

## A dear expression held back everyone

The fault suite joined 400 rows to 4,000 under an `md5(repeat(…))` of 50 µs a pair, and no batch was acknowledged for 77 s (`4421131`,
`faults run --shape serve --seed 1 --seconds 1 --faults lagging-view`). Operators yield between pieces, and a piece was 8,192 rows whatever they cost:
0.4 s here, for each of the several sweeps that a tick takes. Now a `Map` times its pieces, and sizes them to take 2 ms. The same run passes.
