# Compaction stayed stopped on a table that had been dropped

**Found by** the tester of the operator's tools (a model).

**How it showed.** After two minutes of failing on a damaged file, a `DROP TABLE` no longer helped.

**Cause.** The fix of K42 had a compactor that is far behind go in stages, so it did not look at the head, which showed the drop.

**Fix.** After any failure that is not a passing one, the next attempt goes to the head.

**Test.** `compaction_goes_on_once_a_table_that_it_cannot_read_is_dropped_however_late`.
