# A dbt microbatch model had only its last batch

**Found by** the tester of the clients and connectors (a model).

**How it showed.** dbt succeeded, and the view had one day of four, for good.

**Cause.** dbt filters each `ref` to one batch, and each batch replaced the view.

**Fix.** The adapter's relations are never filtered by event time. A model whose own text uses `model.batch` is refused. One that does so through a macro is not noticed.

**Test.** `testing/program/tools/rows_in_dbt.py`.
