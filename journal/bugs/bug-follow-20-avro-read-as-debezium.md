# Plain Avro was read with Debezium's notations

**Who found it.** The tester who followed up others' leads (a model).

**How it showed.** A string was decoded as Base64, and a number was taken for days.

**Cause.** Both used one set of notations.

**Fix.** Avro has its own, without those two guesses.

**Test.** `plain_avro_is_read_by_its_aliases_and_without_debeziums_notations` in `crates/connectors/src/kafka/source/tests.rs`. It was seen to fail with this fix taken out.
Also `a_source_reads_plain_avro_by_its_aliases_and_takes_no_string_for_base64` in `testing/program/cluster/kafka/formats.rs`.
