# SQL must mean what it means in PostgreSQL

**Problem.** Our first design had DataFusion bind queries, and lowered its plans to ours. Users must never see where it
differs from PostgreSQL, and a view must agree with the same query asked once.

**How we knew.** An earlier trial against PostgreSQL 15 found integers that wrap, `avg(int)` as a float, integer literals
as `bigint`, `SELECT a, a` refused, `now()` folded to a constant, and three shapes of subquery left correlated. Types are
settled while binding, so each of these would have had to be undone afterwards.

**Options.** DataFusion's figures are from that trial, in a release build.

| option | Marrow's 600 views | what it costs |
| --- | --- | --- |
| DataFusion, with few rules | 230 ms | 33 to 59 CPU-minutes a clean build; a second meaning for SQL; the repairs above |
| PostgreSQL's own parser | not tried | C in the build, and still no binder |
| `sqlparser`, and our own binder | 54 ms (best of 7, `opt-level = 1`, on a busy machine) | about 4,200 lines |

**Wrong guesses.** We took the parser's recursion limit for a guard against deep input. It isn't one: `1 + 1 + ...` and
chains of `UNION` are built in a loop, to any height, and dropping the tree recurses. Inside `CASE` it also reports the
limit as a syntax error. So height is bounded from the tokens, before there is a tree, and
`testing/crates/sql/hostile.rs` grows each kind of statement until it is refused, planning every size on the way.

**Choice.** Our own binder. The parser accepts many dialects at once, so each clause that we don't bind is refused by name.
