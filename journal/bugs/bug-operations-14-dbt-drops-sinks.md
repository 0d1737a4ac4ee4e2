# A full refresh by dbt dropped sinks and grants

**How it showed.** `dbt build --full-refresh` of an unchanged project succeeded, and the sinks and grants downstream of a seed
were gone.

**Cause.** The adapter inherited dbt's seed, which runs `DROP TABLE ... CASCADE` on a full refresh. A view that could not be
replaced in place was dropped in the same way, with its sinks.

**Fix.** A seed whose columns are unchanged is only loaded again. Any drop is first tried in a transaction, and the run fails if
it would take a sink. The indexes of seeds are named after their definitions, as those of models are, so a seed that is kept does
not get them twice.

**Test.** `dbt_builds_marrow_and_replaces_its_views_with_no_gap`, which runs `testing/program/tools/marrow_in_dbt.py` under
`./test --tools`.

**Cost.** A sink must be dropped by hand before a full refresh that has to drop its view.
