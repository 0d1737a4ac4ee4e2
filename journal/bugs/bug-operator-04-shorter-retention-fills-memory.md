# A shorter retention copied the table into memory

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** On a filling disk the server took three times its budget, and again at every start.

**Cause.** Nothing asked whether the next revision had room, and nothing could slow its copy.

**Fix.** A revision that only loses rows and has no room [reloads its table](../room-for-copies.md).

**Test.** `testing/known_issues/filling_disk.py`.
