# What limits a load, and the highest rate

**Problem.** Marrow's history loaded at 1.4 million rows a second, and one process could not hold 3 million live. We suspected serial points outside the dataflow.

**They are not the limit under 600 views.** This is the CPU for a row while 137 million were loaded with barcodes, on 24 workers and 32 quiet cores:

| workers | merges | compaction | gateway and log | checkpoints and feed | collector | generator | final check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6.0 µs | 1.8 | 0.7 | 0.4 | 0.2 | 0.06 | 0.17 | 0.5 |

With few views they are the limit. A gateway kept three segments of 50,000 rows waiting for a tick, so no load passed 3 million rows a second.

## The change

The sequencer measures the rows that were applied in its last 40 ticks. Each limit in rows gives way to a span of time at that speed, if that is more. A gateway whose backlog was
all admitted offers half as much again, and does not linger. Below 200,000 rows a second nothing changes, and for live rows nothing does below a million.

| | before | the sequencer's part | the gateway's part | both |
| --- | --- | --- | --- | --- |
| Simulated replica of 5 million a second: seconds for 50 million rows | 16.4 | 16.4 | 15.0 | 10.9 |
| The same, overloaded: million live rows a second | 4.65 | 4.96 | 4.65 | 4.96 |
| One count over a table, from 16 clients on a crowded machine: million rows a second | 2.87, 2.87, 2.87 | | | 4.23, 4.38, 4.78 |
| Marrow's load on 24 workers: million rows a second | 1.17, 1.97 | | | 2.03, 2.03 |
| Marrow at 2.5 million a second on 12 workers: p99, s | 7.5, 5.4 | | | 7.2, 4.1 |

**So Marrow gains nothing that we could measure.** A third pair of its runs was lost to a port that was still in use.
In these runs a gateway never lingered after a full segment. Wide rows under `--memory 256MiB` then peaked 3 to 12 MB higher, so it now skips the linger only in a fast load.
Their peak is then as it was, and the count loads at 4.5 to 5.3 million a second, on a less crowded machine.

## What did not work

- **Larger ticks.** We guessed that a row would cost less in them. With each tick taking all that waited, up to 96,000 rows, twelve workers took 184 s where they had taken 181.
  On 24 workers, a load of four times the size with up to 384,000 rows a tick took 6.0 µs a row, against 6.1.
- **More workers by default.** At 3 million scans a second, 24 workers had a p99 of 635 ms on 18 cores, and 12 fell behind (one run each). But every worker
  [costs a light load](cheap-ticks.md) about 0.05 cores, so the default stays 12. On a slower machine, 24 did not finish a run at 4 million. The goal of 5 million would need 30 cores at today's cost.
- **Decoding a column of short Arrow strings in one call.** The process took 448 to 468 ns for a row with it, and 432 to 468 without. It was taken out.

## Still open

- The twelve workers that fell behind were only 60% busy. We blamed flow control, wrongly. They may wait for the slowest of them at each exchange, which we did not trace.
- With 120 million live parcels in 32 GiB, the load ran at 1.75 million rows a second for 267 million rows, and at 0.8 million for the next 81. State had begun to spill, and merges took up to eight cores.
- At 400,000 scans a second, the async threads take 0.4 cores, compaction 0.23 and the collector 0.15. No function among them has over 0.03.
  On twelve nodes, all roles but the workers took a sixth of the CPU, in one overloaded run at 100,000 a second.
