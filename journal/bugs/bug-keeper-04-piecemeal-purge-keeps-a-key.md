# A purged key stayed in every later manifest

**Found by** the tester of the operator's tools (a model).

**How it showed.** The key was the bound of a range.

**Cause.** Only the ordinary purge renewed the bounds.

**Fix.** That of [keeper-01](bug-keeper-01-piecemeal-purge-leaves-rows.md).

**Test.** The same.
