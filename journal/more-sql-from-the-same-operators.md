# More SQL from the same operators

**Problem.** Nine of TPC-DS's 99 queries were refused for `ROLLUP`, and so were many of PostgreSQL's regression queries, mostly for
grouping sets, rows as values, `EXCLUDE`, templates and the spellings of dates.

**Choice.** Each feature is rewritten by the binder into operators that were already there. The planner and the dataflow did not change, so
what the oracle and the fault campaigns have shown of them still holds.

| feature | becomes | what it costs |
| --- | --- | --- |
| grouping sets | one aggregation for each set, and a union | A row is aggregated once for each set. |
| `EXCLUDE` in a frame | up to three ordinary frames, whose results are combined | There are several window calls for each that was written. |
| `corr`, `covar_*`, `regr_*` | a count and exact sums | Each takes up to five sums. |
| `rank(...) WITHIN GROUP` | a filtered count | The value must be a constant. |
| a row as a value | a text that sorts as the row does | It cannot be stored in a table, or taken apart. |

A `ROLLUP` could instead compute each set from the one below it, which would touch each row once. That works only for aggregates that
can be merged, so it is a rewrite for the planner, and it has not been written.

**Results.** Each query of PostgreSQL 15's regression files was made a materialized view, and compared with PostgreSQL's answer.

| files | equal before | equal after |
| --- | --- | --- |
| 14 of queries | 726 of 1,041 | 943 of 1,042 |
| those, and 19 of types and functions | 2,220 of 3,928 | 3,241 of 3,944 |

The number that is judged varies, because some queries have an answer that SQL leaves open. Of the 31 that differ, 19 only print `bytea` in hex. Most of the rest are refused: for NaN and
infinity, arrays of several dimensions, JSON paths, back-references in regular expressions, and types that we lack.
[The manual](../docs/reference/sql.md#differences-from-postgresql) has the differences.

`./test --tpcds` keeps all 99 queries of TPC-DS as materialized views at once, at scale 0.1 with primary keys, on a cluster of two shards. Each equals PostgreSQL's answer after
a backfill, after inserts, after two rounds of updates and after deletes. At that scale 26 answers never changed, so one round moves stores, items and customers to the values
that the queries look for. Only q58 and q85 are left without a change. The backfill took 77 s on a busy machine, and 8 minutes when that was overloaded six times.

**Telling what we lack from a misspelling.** A list of clauses that `sqlparser` cannot read missed 15 of about 90 valid statements that we then tried. So a statement that fails to parse is
now given to a parser that is generated from PostgreSQL's grammar, and is "not supported" if that accepts it. The list remains only to name the commoner clauses. We took
`postgresql-cst-parser`, which is Rust and a megabyte of tables, over `pg_query`, which needs a C compiler's library to build. The list of functions is now all of `pg_proc`.
