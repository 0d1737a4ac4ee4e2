# One file that did not fit kept a purge from freeing others

**Found by** the tester of the operator's tools (a model).

**How it showed.** Purging the older half of a table on a full disk freed nothing, and backups waited.

**Cause.** Piecemeal rewriting gave up at the first file without room.

**Fix.** That file goes to the back, and each snapshot tries up to eight more.

**Test.** `a_purge_frees_whole_files_although_the_newest_has_no_room_to_be_rewritten`.
