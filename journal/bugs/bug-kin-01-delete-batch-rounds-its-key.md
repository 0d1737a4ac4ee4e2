# A batch of deletes rounds its values to their columns (as meant)

**Found by** the tester of the fixes' siblings (a model).

**How it showed.** Deleting 1.254 removed 1.25 from a column with two decimals, although the manual said that values match as `=` matches them.

**Cause.** A batch's values are read as their columns' types, whether it inserts or deletes.

**Fix.** None in the engine: a producer that inserted 1.254 must be able to delete that row by sending it again. The manual now says both steps.

**Test.** None.
