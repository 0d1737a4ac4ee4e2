# A purge removed other rows from `before-outage` than from the table

**Found by** the tester of the operator's tools (a model).

**How it showed.** A row that was marked and then purged stayed in the copy. A purge of one row by a new column emptied the copy's table.

**Cause.** The condition was repeated on the rows as they were before the outage.

**Fix.** In a table with a key, the copy loses the keys that the table no longer has, and the condition judges only the rows that have expired. That holds a hash of each key meanwhile.

**Without a key.** The whole row is taken for the key, and its copies are counted. The purged row leaves the copy, but so does another that has only been updated. No rule can do better: if one statement turns the rows a and b into x and y, and x is purged, the log is the same whichever of them x was.
That attempt was dropped at first, and taken later, since erasure comes first. The table itself still has the updated row.

**Its siblings.** A condition on the key alone was simply repeated, which missed a row whose key had been updated. So was any condition once the table had been dropped or truncated.
The deletes in the copy were subject to the table's lateness, so an old row held up every purge. And the copy of a release before 0.4.0 was never purged.

**Tests.** `the_copy_loses_a_row_that_is_purged_by_its_present_or_its_former_value` and `the_copy_loses_a_row_that_was_changed_beyond_recognition_and_then_purged`.
