# A purge just before a table's end never reached `before-outage`

**Found by** the tester of the fixes (a model).

**How it showed.** `SET NOT NULL`, `TRUNCATE` or `DROP TABLE` followed it within a second.

**Cause.** Purges were looked for once a second in the latest catalog, which forgets them with their table's id.

**Fix.** Every catalog in between is looked at, and each copy has a queue of its purges.

**Test.** `a_purge_reaches_the_copy_although_its_table_is_dropped_at_once`.
