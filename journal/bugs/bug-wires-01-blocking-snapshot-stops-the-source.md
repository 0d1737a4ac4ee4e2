# A blocking snapshot stopped its source, and takes rows back

**Who found it.** The tester of the connectors (a model).

**How it showed.** The source failed for good as if a key were `DEFERRABLE`, and a counter fell from 617 to 609.

**Cause.** The snapshot shows a later state than the position at which the stream was paused, so the stream repeats changes that it has read.

**Fix.** A create that was committed by the time of the snapshot's first read is not checked.

**Left.** The rows still go back until the stream has caught up. A build passed over the events that were committed before the snapshot's time. With the real Debezium, eight writers and a `commit_delay` of 100 ms, it lost 8 of 1,585 rows, and the unchanged source none. PostgreSQL dates a commit before it becomes visible, and the reads do not say which transactions they saw.

**Test.** `a_snapshot_deletes_rows_only_once_as_many_have_come_as_debezium_has_counted` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out. `testing/known_issues/sources/wires-01-rows-go-back-after-a-blocking-snapshot.py` is expected to fail.
