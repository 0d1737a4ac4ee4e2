# A purge removed other rows from `before-outage` than from the table (open without a key)

**Found by** the tester of the operator's tools (a model).

**How it showed.** A row that was marked and then purged stayed in the copy. A purge of one row by a new column emptied the copy's table.

**Cause.** The condition was repeated on the rows as they were before the outage.

**Fix.** In a table with a key, the copy loses the keys that the table no longer has, and the condition judges only the rows that have expired. That holds a hash of each key meanwhile. In a table that has no key and is updated, nothing ties a row to its earlier form, so the condition is still repeated.

**Attempt.** A build took the whole row for the key. The purged row left the copy, but so did another that had only been updated. No rule can do better: if one statement turns the rows a and b into x and y, and x is purged, the log is the same whichever of them x was. `testing/known_issues/found/keeper-06-copy-keeps-a-purged-row-without-a-key.py` is expected to fail.

**Test.** `the_copy_loses_a_row_that_is_purged_by_its_present_or_its_former_value`.
