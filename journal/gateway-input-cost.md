# What it costs to take in 400,000 rows a second

**Problem.** Every core that the gateway uses counts against the engine, and any byte of a batch may be hostile.

**Options for Arrow.**
| option | a hostile body | what it costs |
| --- | --- | --- |
| Arrow's stream reader, as it is | a few kilobytes of Zstandard, or a dictionary, can stand for gigabytes | nothing |
| our own decoder | bounded | a second Arrow to keep right |
| walk the messages, check what each claims, then let Arrow decode it | bounded | about 100 lines |

We chose the last. A test damages every byte of three streams in 33 ways each, and cuts them at every length; none panics.
Catching panics instead was ruled out, since a panic on an async thread stops the process, on purpose.

**How we knew the cost.** `perf record` at 999 Hz for 10 s, with the referee sending Marrow's traffic (about 500,000 rows a
second in that window) to two trivial views. Release build, a shared 32-core machine at a load of about 80, one run each.
The async threads, which also write the log and its Parquet, took 0.42 and 0.48 cores, over half of it in the kernel.

| decoding | samples in decoding | cores |
| --- | --- | --- |
| a cell at a time, each range-checked | 530 | 0.053 |
| dense integers and timestamps a column at a time, checking only the extremes | 261 | 0.026 |

**Small batches.** `bench/scripts/many_clients.py producers 19500` sends the same 400,000 rows as 10,000 batches of 40 a second. That
took 0.95 cores, with acknowledgements at p50 33 ms and p99 55 ms. The profile is flat: the largest entry is the allocator,
at 5%. [The whole crowd](a-crowd-of-clients.md) came later.

**Wrong guesses.** We expected decoding to be the gateway's main cost; it was an eighth of those threads' time before we halved
it, and the total did not measurably move. We then blamed buffers that grow, and sized them ahead: 0.97 cores before and 0.95
after for producers, 0.89 and 0.93 for 2,000 subscribers, which is noise.

**Choice.** Stop here. Bodies of up to 256 KiB of Arrow, or 32 KiB of text, are decoded where they arrive, and larger ones on
another thread, so that a truck's backlog delays nobody's acknowledgement. Look again if batches get much smaller than 40 rows.
