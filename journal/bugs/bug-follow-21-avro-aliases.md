# An Avro field that was renamed with an alias became null

**Who found it.** The tester who followed up others' leads (a model).

**How it showed.** Every later row lacked its price.

**Cause.** Aliases were not read.

**Fix.** A field that names no column is read under an alias that does, in values, keys and change events.

**Test.** `plain_avro_is_read_by_its_aliases_and_without_debeziums_notations` in `crates/connectors/src/kafka/source/tests.rs`. It was seen to fail with this fix taken out.
Also `a_source_reads_plain_avro_by_its_aliases_and_takes_no_string_for_base64` in `testing/program/cluster/kafka/formats.rs`.
