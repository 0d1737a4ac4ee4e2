# A microbatch model that got its bounds from a macro was frozen

**Found by** the tester of the fixes (a model).

**How it showed.** The run succeeded, and the view had only the rows of the last batch's day.

**Cause.** The fix of [edge-01](bug-edge-01-dbt-microbatch.md) looked for the words `model.batch` in the model's own text.

**Fix.** The model is rendered again with other bounds, and is refused if that changes its SQL.

**Test.** The model `bounded` in `testing/program/tools/rows_in_dbt.py`.
