# A few hundred bytes of SQL could stop a node

**Problem.** A review sent SQL from a token with no grants. Forty `WITH` queries that each read the last twice hung both replicas.
Six short texts overflowed a stack, which aborts the process. Forty nested calls of `position(` never finished parsing. We want every
text under 64 kB accepted or refused within a second and 100 MB, before a worker or the log sees it.

**How we knew what else there was.** `testing/fuzz/tests/repeats.rs` repeats about 180 fragments from 12 times to as often as 64 KiB holds.
The figures below are CPU time in the test profile, on a busy machine. With the first budget in place, the sweep still found:

| text | cost | what was not counted |
| --- | --- | --- |
| `translate`, `@>` or `regexp_replace` on constants of 100 kB | over 20 s | functions that are quadratic in their arguments |
| `btrim` on such constants | 10 s | the same |
| 900 calls of `stddev(...) OVER (...)` | 2 to 8 s | comparing expressions |
| `repeat('a', 100000)` 900 times | 141 MB | the copy of each result |
| `table t;` 8,192 times | 114 MB | a syntax tree takes kilobytes for each query |

Afterwards the slowest template took 0.62 s, and the largest 88 MiB.

## Work

| option | for | against |
| --- | --- | --- |
| A limit on the size of the query written out as a tree | simple | Decorrelation reads its input twice for each subquery, so honest queries are exponential as trees. It says nothing of constants or the parser. |
| A deadline | needs no weights | A busy machine would refuse what an idle one accepts. It needs the same checks to stop the work. |
| A count of work, returned as an error | usual in Rust | The parser answers an error by trying another reading, and every function of the planner would become fallible. |
| A count of work, which unwinds when it runs out | One mechanism serves all stages, and is charged in `Expr::clone` and the like, so new code is covered. | The weights are rough, and a loop that uses none of the counted operations is not seen. |

We chose the last. The gateway plans each query once on trial within its budget, and the workers then plan without one, since they
must all reach the same plan. Binding and the trial took 45 ms and 12.3 million units for TPC-DS query 66, 2.7 million for query 64,
which is next, and at most 1.2 million in the Join Order Benchmark. A statement has 60 million and 600 for each byte. All 113 queries
of the one, and the 90 of the other that have no `ROLLUP`, are accepted.

One charge depends on more than the text: a regular expression that the thread has compiled lately is not charged for again.

**Wrong guess.** The review, and we at first, blamed the planner for the forty `WITH` queries. But it already plans a shared part
once, and a test planned thirty such levels. It is the workers that double the rows: `UNION ALL` passes on each input's rows without
merging them. So the number of branches has a limit of its own, counted through materialized views too.
Counting only `UNION ALL` was a second wrong guess: forty levels of `FULL JOIN ... ON false` hung a real server in the same way, because
the planner makes unions of them. So the branches are also counted in the trial plan, whatever operator they came from.

## Stack

The old check bounded the depth of a syntax tree at 8,000 tokens and trusted that this fitted a thread's 2 MiB. It did not, and the
check took the column name `case` for a bracket. A larger stack for every thread would protect only the threads that we remember.
Instead a statement carries the size of stack that it needs, and switches to such a stack to be parsed, bound or dropped. The sweep
overflows with 2 KiB for each token of depth (nested joins), and not with 4 KiB. We allow 32 KiB, which is at most 251 MiB of address space.

Plans leave the gateway, so they are bounded instead: 600 levels in an expression, and 300 operators. `testing/crates/sql/hostile.rs`
plans, serialises and evaluates the tallest on half of a thread's stack.

## What this does not bound

- Running a query. A function that is quadratic in a column's value, or a cross join, costs the workers whatever it costs.
- A script. Each statement has its own budget, as if it had been sent alone, and gives up its turn at the gateway when it ends.
- A long text may spend in proportion: 600 units a byte is 1.2 billion for 2 MB.
