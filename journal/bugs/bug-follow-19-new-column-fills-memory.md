# A new column copied the table into memory

**Who found it.** The tester who followed up leads (a model).

**How it showed.** On a filling disk, `ADD COLUMN` or a longer retention killed the server at every start.

**Cause.** As for operator-04.

**Fix.** The statement is [refused](../room-for-copies.md). If the disk fills later, the copy waits and the table is reloaded.

**Test.** `testing/known_issues/filling_disk.py`.
