# A stamp for each batch, exactly once, in about one tick

**Problem.** A batch must be applied once whatever is lost, repeated or killed, and a resend must get the first answer,
refused rows included. It has to work for 39,000 producers and 40,000 batches a second, through a tick store that wants
small records.

**Choice: nobody replies.** Writers send notices to every sequencer and read their fate in the ticks. A sequencer changes
its state only on reading a tick, its own included. So "in doubt" needs no code: a proposal turns up in the log or it
doesn't. A refusal needs no record either, because the writer sees for itself that the segment's deadline has passed, its
table is gone, or the catalog has moved on.

**Choice: a receipt holds no refusals.** A request may have 100,000 refused rows. But a duplicate has the same content, and a
table's definition never changes, so the time that the rows were judged by gives the same refusals again. A receipt is 48
bytes in memory, and a tick lists only the batches that it passes over.

One race took thought. A copy of a request is stuck at one gateway; a later copy, its rows now too late, is told at another
that nothing was applied; then the first is admitted. So a batch that is refused whole goes through the log as well, and
for 4 s sends any copy that was judged earlier back to be judged again. Without this, 5 of 32 simulated seeds fail.

**How long to gather.** `cargo bench -p deltaflow-log -- --batches 2000 --rows 200 --seconds 20`: 400,000 rows a second into
a real folder. One run each, on 32 cores shared with builds (load average about 150), so the waits are upper bounds. Cores
include making the rows.

| live segments start | receipt p50, ms | p99 | cores | segments a second |
| --- | --- | --- | --- | --- |
| whenever one of four writes is free | 28 | 64 | 0.74 | 640 |
| **at least 12 ms apart** | 37 | 78 | 0.34 | 74 |
| at least 25 ms apart | 43 | 94 | 0.30 | 38 |

12 ms has nearly all of the saving, and in a cluster each segment is also three writes and a read by each cell.

**At full size**, 400,000 rows a second for 100 s on a quiet 8-core VM, folding included, one run each:

| load | receipt p50, ms | p99 | worst | cores | a sequencer starts in |
| --- | --- | --- | --- | --- | --- |
| 200 batches a second of 2,000 rows | 24 | 42 | 85 | 0.30 | 0.11 s |
| 40,000 of 10 rows, from 39,000 producers | 30 | 74 | 293 | 1.17 | 0.89 s |

Replay ran at 89 and 72 million rows a second. The two are close because a segment's batches are packed together.

**Wrong guesses.**
- The second load first failed with 429. The queue into the writer refused when full, and 16,384 places are 0.4 s of it,
  which one stall used up. Callers now wait for a place; the bound that refuses is the one on bytes.
- We kept each fold's receipts for as long as its tables. With 39,000 producers that came to 469 MB, against 364 MB for 40
  million rows. Only the latest is ever loaded, so only it is kept.

**Since then.** [Only new receipts are saved](saving-receipts.md), and [the gathering follows the number of gateways](what-the-log-costs.md).
