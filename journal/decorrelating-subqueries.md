# A subquery may read any column of any query around it

**Problem.** No subquery may be refused, and a dataflow cannot run one for each outer row. Each has to become joins, and
every index under those joins is state that is held and updated for as long as the view stands.

**How we knew.** An earlier trial of DataFusion's rules left three everyday shapes correlated: `LIMIT 1`, `LATERAL ... LIMIT`,
and an aggregate correlated by `>`.

**Options.** Operators that keep state, and joins, in the plans of five queries over Marrow's tables. For the second
column we switched lifting off, and counted the planner's nodes again.

| query | lift where possible | always over the domain |
| --- | --- | --- |
| `NOT EXISTS` on a key | 1, and 1 join | 4, and 2 joins |
| `NOT IN` on columns that can't be null | 2, and 1 join | 4, and 2 joins |
| `= (SELECT max(...))` by region | 3, and 1 join | 7, and 4 joins |
| `(SELECT count(*))` by hub | 1, and 2 joins | 3, and 4 joins |
| `LATERAL ... LIMIT 3` by hub | 2, and 1 join | 4, and 2 joins |

The counts flatter the domain. In the last query it has to index every scan by hub, where lifting keeps three a hub on each worker.
Lifting alone is not an option, since it can't pass a condition such as `>` through a grouping.

**Wrong guesses.**
- We meant to lift every scalar subquery. But then "more than one row" is raised for keys that no outer row has, which
  PostgreSQL never looks at. So only a subquery that provably has at most one row is lifted.
- We first computed every subquery for every row, and listed that as a difference from PostgreSQL. But
  `CASE WHEN (SELECT count(*) ...) = 1 THEN (SELECT ...) END` is just how people avoid that error. Now the domain of a
  subquery that can fail is drawn from the rows that take its branch.
- That guarded `CASE` and `coalesce`, but not `OR`, `FILTER`, a column that nothing reads, or one subquery in two branches. Listing
  the guards was the mistake. Now a subquery brings its count beside its value, and the expression that reads them fails, as a
  division would. That deleted an operator.
- A domain reads the outer rows a second time, for fewer columns. Below a `LIMIT`, ties are broken by the columns that are read, so
  the two readings could pick different rows, and the subquery came out null. A ranking that is read twice now keeps all its columns.
- `IN` was to be a third kind of subquery, with its own care for nulls in each position. Restated as
  `EXISTS (match) OR (EXISTS (doubt) AND NULL)`, it needs none: in a filter the null branch falls away, and what is left of
  `NOT IN` is anti-joins, one of them if neither side can be null.

**Choice.** Lift, and fall back on the domain. Both work on the plain `Relation`, in which an outer reference is just a
column that the input lacks, so there is no second tree for correlated queries. Look again if a workload has a running
aggregate (`WHERE x.t < outer.t`) over many rows: that is quadratic here, and wants a window operator.
