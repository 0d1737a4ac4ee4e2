# A purge just before an outage left its rows in `before-outage`

**Found by** the tester of the operator's tools (a model).

**How it showed.** The copy held the row and the condition for a week.

**Cause.** A copy has the last minutes of the log, and ran only for later purges.

**Fix.** A new copy is marked as unfinished, so it runs once if the log has had any purge.

**Test.** `a_purge_just_before_the_outage_is_finished_in_the_copy`.
