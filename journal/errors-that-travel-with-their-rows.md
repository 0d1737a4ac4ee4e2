# Errors that travel with their rows

**Problem.** A view failed on rows that its query excludes: by a `LIMIT`, a `NOT EXISTS`, an `OR`, an as-of join or a recursion. [The search for partners](errors-of-excluded-rows.md) and the
binder's guards each excuse an error for the exclusions that they know, and testers kept finding others (public-06, public-07, known-03, K22).

| option | what speaks against it |
| --- | --- |
| more partners and more guards | Each new kind of exclusion needs another. |
| a second plan that finds the errors, beside a first that drops failing rows | If the two ever disagree on which rows fail, the answer is wrong in silence. |
| errors as a second input of every physical operator | Each needs routes, shards and slices of its own. |
| **errors as hidden columns of the logical plan** | A key that fails matches nothing, so keys still need partners. |

**Choice.** The last (`crates/plan/src/lower/carried`), and only it was built. Below an operator that stores rows, a failure becomes a null and a text. Above it, reading the value raises the error. The
exclusions need no rules, because they simply do not read the value. Whatever the pass leaves alone still reports its error, so a gap in it can fail a query but not change an answer.

**Wrong guesses.**
- We let every condition wait, and left joins on `abs(a.t - b.t) < 30` went from 31 updates for a row to 4,824. A condition that a join finds its pairs by now stays in place.
- We put a projection between the union and the window of an as-of join, and lowering then broke its ties the other way. A story caught it.
- An archive's view raises its error in a `NOT EXISTS`, which then waited for a row that never came. An uncorrelated `raise_error` stays eager.

**Cost.** A query in which nothing can fail keeps its plan, and so does one whose errors lowering already leaves above its joins. No recorded plan changed, nor any of the 46 views of Marrow's that come from no template.
Of TPC-DS's 99 plans, 18 changed in length: 17 by between -29% and +12%, and query 18 from 150 lines to 284. Beneath a join or a `LIMIT`, a sum that can only overflow
keeps one or two more words for each group. Any other aggregate that can fail gains a top 1 and a join, each with a row for each group. An `EXISTS` with a filter that can fail becomes a left join.
Each such expression is computed once, and no longer a second time for its errors. None of this was timed.

**Check.** The earlier 1,380 random nests were not kept, so we wrote a generator again (`testing/engine/tests/writes/excluded_rows.rs`). Each of 1,500 nests ran over rows with a bad text, in both builds and in
PostgreSQL, and in PostgreSQL again with four numbers in that text's place.

| the nest | before | now |
| --- | --- | --- |
| answers, as it would for all four numbers | 854 | 1,095 |
| answers otherwise | not checked | 0 |
| fails, and its answer depends on the number | 293 | 293 |
| fails as PostgreSQL does, though the four answers agree | 180 | 97 |
| fails where PostgreSQL answers | 173 | 15 |

No nest that answered before fails now. The shortest of the 15 have a key or a compared value that can fail, an `EXCEPT` or a window.
[The manual](../docs/reference/sql.md#differences-from-postgresql) lists what cannot wait.
