# dbt could not add a column to an input table with no `partition_by`

**How it showed.** The run failed with "differs from its model", and went on failing after the `ALTER TABLE` that it advised.

**Cause.** `ADD COLUMN` keeps rows where they are by giving the table a `partition_by`. The adapter compared the table's options
with those of a new table, which has none.

**Fix.** The adapter ignores a `partition_by` that the model does not give.

**Test.** `dbt_builds_marrow_and_replaces_its_views_with_no_gap`, which runs `testing/program/tools/marrow_in_dbt.py` under
`./test --tools`.

**Cost.** Taking `partition_by` out of a model is no longer an error. The table keeps its partitioning.
