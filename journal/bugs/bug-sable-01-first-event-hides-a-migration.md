# A Debezium source missed a migration that preceded the first event that it read

**Found by** the tester of the fixes (a model).

**How it showed.** With no snapshot and four partitions, 3 sources of 20 kept running with a wrong row. No release has this bug.

**Cause.** The fix of [quill-01](bug-quill-01-harmless-migration-stops-debezium.md) took the first event for a change of the columns, and let all earlier events in uncompared.

**Fix.** The first event is no change, as before. So a `varchar` that was widened just before the first event that is read can stop a source needlessly.

**Test.** The case `joined` of `a_source_takes_neither_an_older_event_nor_a_revealed_column_for_a_change_of_its_rows`.
