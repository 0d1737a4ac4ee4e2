# A purge after `TRUNCATE` did not reach `before-outage`

**Found by** the tester of the core (a model).

**How it showed.** It was found by reading.

**Cause.** A truncated table has a new origin, by which the copy's table was looked for.

**Fix.** A table of the copy that the log no longer has is also known by its name, key and columns.

**Test.** `a_purge_reaches_the_copy_after_a_truncation`.
