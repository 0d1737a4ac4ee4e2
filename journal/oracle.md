# An oracle test that passed too easily

**Problem.** Every later change for speed rewrites plans or operators, and a wrong answer from a rare shape of query would
go unseen. We want a test that shares none of our code for deciding what is right, and we want to know how much it sees.

**Options.**

| the judge | for | against |
| --- | --- | --- |
| our own one-off queries | no dependency | the same binder, planner and operators: it would agree with our bugs |
| a small interpreter of `Relation` | quick | trusts the binder and decorrelation, where much of the risk is |
| DataFusion | in process | can't run several kinds of correlated subquery, and [differs from PostgreSQL](no-datafusion.md) |
| **a real PostgreSQL** | is the specification | must be installed |

Each seed makes tables, views, families of views, one-off queries and ticks. PostgreSQL runs every view from scratch after every
tick, with `now()` shadowed by the commit time. The script then runs twice on our side: on one worker a step at a time, and on up to
four workers in up to two processes, without waiting, with checkpoints, crashes and sometimes 1 MiB of memory. Both must equal PostgreSQL
at every complete time. They must also equal each other change for change, which is what covers the ties that SQL leaves open.

**Wrong guess.** The first 1,000 seeds found no wrong answer, and we nearly took that for proof. Counting showed that only 32% of the
answers compared had any rows. Fuller tables, and leaving out most queries that are always empty, made it 57%.

**How much it sees.** We planted ten bugs, one at a time, and counted the seeds that failed among the usual 80.

| planted bug | seeds that fail | after more tables of events and longer ties |
| --- | --- | --- |
| a row that arrives just as it expires is kept | 29 | |
| a union is taken to be placed like its first input | 15 | |
| a window closes one millisecond late | 8 | |
| `OR` rejects nulls if either side does | 4 | |
| an append-only table with a key is taken never to lose a row | 3 | 4 |
| `1 day` and `24 hours` are two groups | 0 | 4 |
| losers are forgotten under "oldest first" | 0 | 3 |
| refilling a `rank` stops within a run of ties | 0 | 0, and 3 of the next 320 |
| a semijoin of events is taken never to lose a row | 0 | 0, and 1 of the next 320 |
| a join skips the changes to one key beyond its first 8,192 | 0 | 0; no more seeds were tried |

So the usual seeds catch blunders, and a change to the planner's facts or to an operator deserves a thousand or more:
`DELTAFLOW_SEEDS=0..1000 cargo test -p deltaflow-tests --test oracle`. Giant steps are thinly covered.

**What it found.** `sum(DISTINCT x)` lost the scale of a bare `numeric`. Views with `EXCEPT ALL` or `INTERSECT ALL` over numerics
were refused. `= ANY ((a) UNION (b))` didn't parse. A comparison with `now()` on both sides, one of them inside a `CASE`, was
refused, which led to [the clock as a relation](planning-now.md). It also found that PostgreSQL 15 fails on `SELECT min(x) ... FETCH FIRST 1 ROWS WITH TIES` when it
reads the minimum from an index.

Later features brought two wrong answers: a correlated subquery over a `LIMIT` with ties, and a `string_agg` that was made in part before a join,
as a sum may be. The second passed the usual seeds, and first failed at seed 966. On c541d27, seeds 2000..4000, 10000..11400 and 20000..21600 all pass,
but for 8 of those 5,000 that were too slow for PostgreSQL. One early run on several workers hung. It has never done so again, and we don't know why it did.

**Choice.** PostgreSQL. Look again at the generator whenever the planner gains a shortcut: plant a bug in it, and see whether a seed fails.
