# Errors of rows that a join excludes

Since 0.4.0 this guards only keys and the like. Other [errors travel with their rows](errors-that-travel-with-their-rows.md).

**Problem.** One row of free text broke `SELECT (SELECT sum(reply::int) FROM replies r WHERE r.question = q.question) FROM questions q
WHERE style = 'stars'`, although no outer row asked for it. PostgreSQL answers. The same held for a join's key such as `answer::int`
beside another join, and for a `LATERAL` function under a `WHERE`.

**How we knew.** Three cases from a comparison with PostgreSQL. They look unrelated, but the cause is one. Lowering leaves an expression that
can fail above the joins, unless a key, a grouping or a series needs its value first. The join that would remove the row then comes too late.

**Options.** Only the last was built, so the costs of the others are reasoned, not measured.

| option | extra state | what speaks against it |
| --- | --- | --- |
| join by keys that can fail last, and in the written order | none | mends keys only, and can force a join without a key ahead of one with |
| compute every subquery that can fail over its domain | every inner row | a sum that kept one row for each group keeps its whole input |
| a hidden error column that travels with the row | a column in each operator | a failed key matches nothing, and a failed series has no row to carry the error, so each operator needs a bypass |
| make failures null, and look for errors in a second query | the partners' keys | needs its own analysis of which columns are read |
| **semi-join the failing rows with their partners** | the failing rows, and the partners' keys | the union hides that its input is unique on a key |

**Choice.** The last (`crates/plan/src/lower/partners.rs`). It is a semi-join reduction, applied to the failing rows alone. It only ever
removes rows that cannot reach the answer, so it cannot change a result, and the expression reports its error as before. It needs no
new function or operator, and it sees the whole query, so a `WHERE` above a plain view guards a `LATERAL` inside it.

**Wrong guesses.**
- We first meant to use the other side of the join as the partner, with its failures made null. Then two failing rows hide each
  other: each is dropped because the other is missing, and the view answers without either. So a partner is taken apart into pieces
  that cannot fail, and has at least the rows of the original.
- For the same reason, a key of the partner that can fail is not used. The join may apply it as a filter, after the dropped row is gone.
- We took the input of any aggregate for a partner. But one without keys has a row even if its input has none. A constant condition beneath it, as in
  `(SELECT count(v::int) FROM r WHERE 1 = 0)`, then rejected every failing row, and a sum elsewhere was given without them. This was found by reading, and random nests had missed it.

**Left alone.** `+`, `-` and `*` on integers can overflow, and nearly every query has them, so guarding them would cost most plans a
union and a semi join. The inner rows of an as-of join have no partner in the logical plan, where both sides are one union. The manual lists both.

**Cost.** A guarded expression is computed twice more for each row, to sort the rows into the two branches. A query without a join, or
whose expressions can only overflow, is not touched. No recorded plan changed, and none of Marrow's.

We had not looked at other plans. In `text_keyed_network.py` one price, `floor((grams + 999)::float8 / 1000)::bigint`, gave several views a union, two copies of the bookings and copies of their partners.
It cannot fail other than by the addition, so floats that are made of integers now have bounds (`crates/plan/src/lower/magnitudes.rs`). `Expr::can_fail` does not use them, since it also decides how ties are broken.
That workload went from 1,604 operators to 981, and from 16.3 million updates a second to 12.4.

**Check.** `testing/engine/stories/excluded_rows.story`. We also ran random nests of joins, subqueries and groupings over rows with bad
text. Wherever the new build answered and the old one failed, the answer had to equal the old build's for each of four numbers in place of the bad text.
Of 1,380 queries, 50 now answer and none was wrong. Another 236 fail in both builds, and we did not sort those into needed and needless errors.
