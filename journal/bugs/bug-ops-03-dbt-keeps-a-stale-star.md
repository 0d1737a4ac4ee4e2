# dbt left the readers of a model that had gained a column as they were

**Found by** the tester of the operator's tools (a model).

**How it showed.** A mart with an inner `DISTINCT *` was reported as unchanged, and counted 1 for 2.

**Cause.** `pg_df_dependencies` listed the columns that a view reads only for tables.

**Fix.** For a view it lists those that the text knows. So a reader that names its columns is replaced once too, needlessly.

**Test.** `the_catalog_shows_that_a_views_text_would_now_read_more_columns_of_another` in `testing/engine/tests/writes/values.rs`.
