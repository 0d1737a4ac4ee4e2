# The order of a subquery

**Problem.** A relation has no order, and the binder dropped a subquery's `ORDER BY` as soon as the subquery stood in `FROM`. The one
exception was the literal text `SELECT * FROM view`. So over a view of the worst routes, `SELECT * FROM worst LIMIT 1` named the worst
route and `SELECT route FROM worst LIMIT 1` named another. The standard allows that, but PostgreSQL keeps the order, and its users rely
on it. The oracle had not noticed, because it wrote only queries whose answer the standard fixes.

**Options.**

| option | what speaks against it |
| --- | --- |
| Refuse a `LIMIT` or a list aggregate over an ordered subquery | The reader is a consumer too, so nearly every query of an ordered view would be refused. |
| Give each operator of the plan an order | Every rewrite in the planner would have to preserve it, although no operator delivers rows in order. |
| Number the subquery's rows, and sort by the number | One inserted row renumbers all the rows after it. |
| Carry the sort keys as hidden columns, in the binder | A materialized view stores the keys of an order that it inherits. |

**Choice.** The last. Each consumer already knew how to sort by columns, so the planner and the dataflow are unchanged, and the planner
already drops a column that nothing reads. The special case for `SELECT * FROM view` is gone: it now comes out as the view itself by the
general rule. Of the recorded plans two changed, each by one column that goes to the reader of the result.

**Rows from an unordered source.** In `FROM t, unnest(t.words)` each row's words are in order, and the rows of `t` are not. Sorting by
ordinality alone would interleave the rows, and sorting by all of `t`'s columns first would make the view store and follow every one of
them. So rows are kept together only by the columns of `t` that the query selects anyway.

**Where the order ends.** At `GROUP BY`, `DISTINCT`, a set operation, a window that partitions or sorts, and a join of two independent
inputs. PostgreSQL's order there depends on its plan, except for `UNION ALL`, where we have not followed it.

**A trap.** Giving the order to every window with no `ORDER BY` would be wrong: `rank() OVER ()` is 1 for every row. Only the functions
that count positions, and not peers, may take it.
