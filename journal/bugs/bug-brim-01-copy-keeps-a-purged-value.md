# `before-outage` kept a purged value whose key was still in use

**Found by** the tester of the fixes (a model).

**How it showed.** A row was overwritten and then purged by its old value, which stayed in the copy.

**Cause.** The fix of keeper-06 spared every key that the table still had.

**Fix.** The condition judges those rows too, unless it reads a column that the copy lacks. Their present forms are in the table itself.

**Test.** `the_copy_loses_a_row_that_is_purged_by_its_present_or_its_former_value`.
