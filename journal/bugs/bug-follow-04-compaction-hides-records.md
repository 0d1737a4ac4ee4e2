# Compaction removed unread records without a note

**Who found it.** The tester who followed up others' leads (a model).

**How it showed.** 989 of 1,010 records were neither applied nor refused.

**Cause.** Gaps were watched only for a table that takes deletes.

**Fix.** For any other table, a gap in a compacted topic is noted unless it holds only markers or aborted records.

**Test.** `records_that_compaction_has_removed_are_noted_and_those_of_transactions_are_not` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
