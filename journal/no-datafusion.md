# Scalars of our own, and not DataFusion's

**Problem.** The first design had DataFusion bind queries and evaluate scalars. But we promise PostgreSQL's answers, and that a bad row is
data which can be retracted. An earlier trial had found silent overflow, and that one division by zero fails a whole batch. Is it
cheaper to fence DataFusion in, or to write an evaluator? We chose on that evidence, and measured afterwards whether we were right.

**How we knew.** `cargo run --release` in `experiments/datafusion`: DataFusion 56.1 with each setting that brings it nearer to PostgreSQL,
PostgreSQL 15, and our crate. One run on a busy 32-core Xeon; each time is the best of 100, in thread processor time.

*Answers.* We wrote 40 everyday expressions, and 30 at the edges. The edges were chosen knowing where DataFusion is weak, so their rate says
nothing about ordinary queries. They are all constants, and numbers are compared as floats.

| differs from PostgreSQL on | DataFusion | ours |
| --- | --- | --- |
| everyday | 3 of 40 | 0 |
| edges | 19 of 30 | 0 |

Four of DataFusion's are errors, which a user would see. The other 18 are silent: `9223372036854775807 * 2` is -2, `2.7::int` is 2,
`10.00 / 3` is 3.333333, `interval '1 day' < interval '25 hours'` is false.

*Speed,* in ns a row from columns to columns, as DataFusion / ours.

| | chunks of 50 | 500 | 8,000 |
| --- | --- | --- | --- |
| filter `hub_id = 7` | 19.9 / **5.8** | 2.2 / **1.3** | **0.7** / 0.8 |
| filter `kind <> 'delivered' AND hub_id < 128` | 35.2 / **14.0** | 5.5 / 5.5 | **2.6** / 4.4 |
| filter `kind IN ('damaged', 'misrouted')` | 33.7 / **14.2** | **4.8** / 5.5 | **1.9** / 4.8 |
| `parcel_id * 3 + 1` (only ours checks for overflow) | 8.1 / 8.0 | **1.3** / 3.7 | **0.6** / 3.3 |
| `date_trunc('hour', scanned_at)` | 15.7 / **4.2** | 7.4 / **1.8** | 6.6 / **1.7** |
| `scanned_at + interval '1 hour'` | 59.1 / **4.0** | 54.2 / **1.2** | 53.9 / **1.0** |
| `extract(hour FROM scanned_at)::int` | 26.6 / **3.5** | 19.0 / **1.5** | 18.2 / **1.4** |
| `CASE` of three texts | 91.7 / **13.9** | 25.4 / **4.9** | 17.6 / **4.0** |

DataFusion wins on filters and arithmetic over large chunks, by up to 5 times: its booleans are bits and its integers have their own width,
where ours are all words. We win on small chunks, and on time, where we need not ask a time zone. Converting to and from Arrow, which
using DataFusion would add, is not counted.

*Size.* The experiment took 44 processor minutes to build, and about three quarters of the compiler's time went to the DataFusion and Arrow
crates. Stripped, it is 131 MB. The whole of `deltaflow`, which has Arrow and Parquet too, is 45 MB.

**Wrong guesses.** We expected one generic loop, into which each function's closure is inlined, to be quick enough for everything. It
gave 2.6, 7.5 and 9.7 for the three filters in chunks of 8,000. Comparison with a constant now has a loop of its own, with no branch. We also
expected DataFusion to differ on more of the everyday expressions than it does.

**Choice.** Our own: [how it works](scalars.md). It costs some 5,000 lines, and has far fewer functions, no arrays or JSON, and no time zone
but UTC. Fencing DataFusion in would have meant replacing its arithmetic, its casts, its numerics and its intervals, and retrying each
failed batch a row at a time. Look again if users need many functions that we lack, or if filters over large chunks lead a profile.
