# A whole row in a definition lacks a column that was added later

**Found by** the tester of the fixes (a model).

**How it showed.** A view of `to_jsonb(t)` left the new column out.

**Cause.** A definition is bound to the columns that it was written for.

**Fix.** None was tried yet. Replace the view or the check meanwhile.

**Test.** `testing/known_issues/found/kin-05-whole-row-misses-a-new-column.py`, which is expected to fail.
