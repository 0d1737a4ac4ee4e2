# An index without room stayed in memory

**Who found it.** The tester of limits (a model).

**How it showed.** The server took twice its budget, and again after a restart.

**Cause.** Only views could be stopped.

**Fix.** The statement is [refused](../room-for-copies.md). An index that loses its room later waits, and a replay leaves out one that was dropped.

**Test.** `testing/known_issues/filling_disk.py`.
