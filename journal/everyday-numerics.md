# Everyday arithmetic on numerics was slow

**Problem.** Dispatchers write `floor(extract(epoch FROM b - a) / 60)::bigint` for minutes. Each of its five steps decoded a
numeric into a big integer and encoded its result again, by way of decimal text. The planner also took the final cast to be able to fail, so
every operator that had the expression got a `Failures` node, which computed the operator's whole select list a second time.

**How we knew.** On `depot_dashboards.py` at 60,000 scans a second, `Failures` nodes took 19% of the operators' time, and the six views
that compare this expression with a threshold took 26%. The machine was shared.

**Options.**

| option | what it costs |
| --- | --- |
| Rewrite the expression to integer arithmetic in the planner | It serves only the spellings that the rule knows. |
| Store numerics of a known scale as words | A quotient has no known scale, and the stored formats would change. |
| Quicker encoding alone | Each step would still write bytes and read them back. |
| Pass 128-bit coefficients from call to call, with a scale for each row | A second implementation of each operation, which must agree with the first. |

**Choice.** The last two together. A call gives up on a chunk if any row overflows or fails, and the general code then computes that call alone.
A division is left pending for its reader, because PostgreSQL's 16-digit quotient followed by a rounding equals one integer division whenever the
dividend is at most 10^16. The proof is beside `Decimal::over_rounded`. The analysis of failures now follows magnitudes through a quotient, and a
`Failures` node computes only the projections that can fail.

A subexpression that occurs twice in one operator is computed once. That needed no care about errors, since failures were already values that
`CASE` and `AND` discard.

**Wrong guess.** The comparison with PostgreSQL seemed to cover the new path. But nearly every chunk of its sample holds a value such as `1e130`, which sends the whole chunk
down the general path. It now also evaluates each row alone.

**Result.** In the same profile, `Failures` nodes fell from 19% to 2% of the operators' time, and `Map` nodes from 23% to 10%. CPU time for the whole workload is in
[the entry on shared expressions](shared-expressions-and-thresholds.md#result).
