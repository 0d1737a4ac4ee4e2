# A benchmark that can't flatter the engine

**Problem.** We need one number for freshness at 400,000 scans a second, from one machine or several, and it is worth nothing
unless the answers behind it are right. A minute at that rate is 26 million rows. The benchmark has to make them, send them
and check them, without itself becoming what is measured.

**How we knew.** The referee does this job from outside, and its notes give the price: 3 GB of disk a minute for a ledger of
the rows it sent, and 11 CPU-minutes and 21 GB to check that minute. That suits a judge, but not a search that runs eight
trials in a row, nor a load spread over machines whose ledgers would have to be gathered.

**Options for knowing what was sent.**

| option | ledger for a minute | what it costs |
| --- | --- | --- |
| keep every acknowledged row | 3 GB (the referee's figure) | disk traffic beside the engine's own; hard to gather from other machines |
| replay one random sequence from the start | receipts only | every lane must be replayed in order, and then sorted by stamp |
| make each batch a pure function of its name | receipts only, about 155 a second | all about a parcel must follow from its number |

**Choice.** The third. A `Dispatch` names a batch, and the checker makes its rows again in stamp order. It needs only that
making rows be cheap. Twenty seconds of traffic at 400,000 scans a second, on one core of a busy 32-core machine:

| generator | rows | seconds | rows a second |
| --- | --- | --- | --- |
| the referee's, in numpy, to Arrow tables (one run) | 8,756,792 | 1.78 | 4.9 M |
| ours, to encoded Arrow (three runs) | 8,756,729 | 0.45 to 0.52 | 17 to 19 M |

Plain structs are fast enough, so rows are not made column by column, and the checker reads `scan.hub_id` like any other code.
A backlog of 80,000 scans takes 11 to 18 ms to make, most of a 20 ms slot, so batches are made ahead on their own thread.

**What follows from it.**

- **Open loop.** Freshness counts from when a row was *due*. If the engine stalls for a second, a closed loop records one slow
  batch; this records all 400,000 rows that should have gone meanwhile. Percentiles are over rows, not batches.
- **It owns up.** A batch that leaves late while producers were free is our fault. The report gives that delay, and warns if
  its p99 is over 50 ms.
- **One batch under way for each producer.** The engine recalls a producer's 64 latest receipts. With a pool of 256 producers
  that each wait for their answer, a resend is always of the latest, and the pool is also the bound on requests in flight.
- **Lanes hand in their receipts through a table of the engine's.** That saves a second protocol and a second port. It does not
  make the engine its own judge: a lost ledger stops the run, and a damaged one gives a mismatch.
- **The check is a sample**: 22 views, with two or three members of each family, all five national views and six one-offs.
  Each is compared with both the summed subscription and a read, at the last time only. The oracle test and the referee
  cover every operator, and the times in between.

**Can the check fail?** We slipped one scan into the engine by hand, behind the ledger's back, among 11,011. The run ended
`WRONG`, and named the rows of `national_totals` and `hub_0_activity` that were one too high, in the read and in the
subscription alike.

**Wrong guesses.**

- We first gave the cost of a held scan as the bytes of all table files over all held scans. After a short run that came to
  0.0, since the latest minute or so is not in those files yet. Now both numbers come from the files' own footers.
- The traffic's own backlogs can't carry the demo. They are scans of live parcels, which nearly all have newer ones, so they
  correct a past hour but hardly move the delayed routes. The demo has its own trucks, whose parcels nobody has seen since.
