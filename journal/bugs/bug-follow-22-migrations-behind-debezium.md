# Migrations behind Debezium left the table wrong

**Who found it.** The tester who followed up others' leads (a model).

**How it showed.** A column mixed euros and cents, and another lacked its default.

**Cause.** PostgreSQL sends no changes for the rows that `ALTER TABLE` rewrites, and schemas were not compared.

**Fix.** The source stops at the first event with another type, a lost label, a wider key or a new column that has values. A dropped partition cannot be seen: PostgreSQL logs no change to its rows, and the parent's schema stays the same, so the topic is as it would be without the statement. The guide lists such changes, and leads to the PostgreSQL source.

**Test.** `a_source_stops_at_a_change_of_schema_that_may_have_changed_other_rows` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.

**Since 0.5.0.** The source no longer guesses this from events. An exact source [has evidence of it](../debezium-by-evidence.md), and an inexact one does not look. The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
