# A column that took its stored name by a renaming was null in older rows (fixed in part)

**Found by** the tester of the fixes (a model).

**How it showed.** A table with today's columns read a topic whose snapshot had the former name. The source kept running, and a sum was 5 for 505.

**Cause.** Only stored columns were checked for having gone.

**Fix.** A source stops if a new stored column has the place and the type of one that is gone, and an older column follows it.

**Left.** The renaming of a last column looks just like dropping it and adding another. To stop there too broke the test which requires that to be harmless. It has no expected failure.

**Test.** The cases `renamed_to` and `exchanged` of `a_source_takes_neither_an_older_event_nor_a_revealed_column_for_a_change_of_its_rows`.

**Since 0.5.0.** The source no longer guesses this from events. An exact source [has evidence of it](../debezium-by-evidence.md), and an inexact one does not look. The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
