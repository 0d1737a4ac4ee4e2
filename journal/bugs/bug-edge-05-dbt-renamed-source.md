# Renaming a dbt model of a source counted every record twice

**Found by** the tester of the clients and connectors (a model).

**How it showed.** After a source's model was renamed, two sources copied one topic into one table. After its table's model was renamed, the source went on filling the old table. Both runs succeeded.

**Cause.** The adapter knew a connector only by its name, and did not compare its table.

**Fix.** A run fails if a source's table differs from its model's, or if another source has the same topic and table.

**Test.** `testing/program/tools/rows_in_dbt.py`.
