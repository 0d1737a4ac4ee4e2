# A snapshot that was cut short deleted the rows that it had not reached

**Who found it.** The tester of the connectors (a model).

**How it showed.** 30,000 of 40,000 rows went, at a later gap in a compacted topic.

**Cause.** Any gap was taken to have hidden the mark of the last read.

**Fix.** Only a gap between a partition's reads and its next event counts. Even then Debezium's notification must say that the table was read to its end. Without one the source stops if it would delete a row. The mark of the first read had the same mistake.

**Test.** `compaction_does_not_make_a_snapshot_whole_that_was_cut_short` in `crates/connectors/src/kafka/source/replacement.rs`. It was seen to fail with this fix taken out.
