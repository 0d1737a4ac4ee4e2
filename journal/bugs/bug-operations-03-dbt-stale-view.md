# dbt left a view stale when a table gained a column

**How it showed.** A model with `SELECT DISTINCT *` in a subquery, or with `to_jsonb(s)`, was reported as `UNCHANGED` after its
table had gained a column. The view then differed from its model's query.

**Cause.** The adapter compared only the view's text and its output columns. A view keeps the columns that its tables had when it
was defined.

**Fix.** The system catalog says which columns of each table a view reads (`crates/sql/src/system/read_columns.rs`), and the
adapter compares those too. A view that does not read the new column is still left alone. Comparing plans would not do, since they
also change with the statistics.

**Test.** `dbt_builds_marrow_and_replaces_its_views_with_no_gap`, which runs `testing/program/tools/marrow_in_dbt.py` under
`./test --tools`.

**Cost.** The adapter needs a server of this release.
