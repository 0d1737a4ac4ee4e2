# A minute of 600 views has to be kept, sent, saved and resumed from

**Problem.** A subscriber may resume from any time in the last minute, on any gateway, after any restart. Marrow's views
emit 370,000 changes a second at full load, and tick up to 40 times a second, so a minute is up to 1.4 million batches,
most of them a few rows. The same minute must reach each gateway from two twins, and go into every checkpoint.

**How we knew.** By that arithmetic, before building. The options were weighed and not built; only the choice was measured.

**Options.**
| question | option | why not, or what it costs |
| --- | --- | --- |
| the unit | a `Chunk` or a `Packed` for each view and tick | an allocation or a header for each column, and packed again for each gateway and checkpoint |
| | **one buffer, packed once** | a read unpacks it; sending and saving are a copy |
| the content | a hash map, updated at each change | the writer pays for every row, and a large view's resize stalls a tick |
| | as of the oldest time held | a read of the present sums a whole minute |
| | **a base at any time, plus or minus the changes since** | another thread moves the base up when the changes outweigh it |
| "a minute" | by the clock | a restart after lunch would answer every resume with 410 |
| | **68 marks, each at least a second after the last** | an outage of any length uses up one mark |
| followers | a queue for each | needs a bound and a policy, and holds a second copy |
| | **a position for each** | the history is the queue: too slow means `history_gone`, or for a gateway the view afresh |

**Measured.** `perf record` for 8 s, on `deltaflow serve` with 600 views and 8 workers while `deltaflow bench --hold` loaded
it, on a busy 32-core machine: the thread that splits families, packs changes and appends them had 1.9% of the process's
samples, and the one that moves bases and trims 0.8%. In the 24-node run of `two-replicas.md`, two gateways that each mirrored both twins,
at 38,000 changes a second, used 0.28 cores between them for all their work.

**Wrong guesses.** We meant to keep the checksum of each tick's changes, and compare twins tick by tick. But `Chunk::checksum`
adds up, so each update carries the checksum of the view's whole content instead. One comparison then covers all that came
before, including what a twin restored from a checkpoint or a gateway never saw.

We also sent a view's whole history as one message, which would have cut off every view behind it once it passed the
wire's limit of 1 GB. It now goes in pieces. It still goes in one turn, so other views wait while a very large one is sent.

**Choice.** The bold rows. Look again if views of many millions of rows become usual: content stays in memory in each
gateway, and a view is suspended once it takes an eighth of the budget.
