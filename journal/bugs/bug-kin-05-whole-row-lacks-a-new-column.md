# A whole row in a definition lacks a column that was added later

**Found by** the tester of the fixes (a model).

**How it showed.** A view of `to_jsonb(t)` left the new column out.

**Cause.** A definition is bound to the columns that it was written for.

**Fix.** An attempt bound such views and checks again at `ADD COLUMN`, and passed the reproduction. It was left out: a view of `t = (1, 2)` then became empty in silence, it replaces views that the contract says a new column does not disturb, and nobody else had time to test it. Replace the view or the check meanwhile.

**Test.** `testing/known_issues/found/kin-05-whole-row-misses-a-new-column.py`, which is expected to fail.
