# Avro stored a composite as hexadecimal

**Who found it.** The tester of the connectors (a model).

**How it showed.** `(Leeds,1)` became `\x284c...`, and a change of scale went unnoticed.

**Cause.** Only JSON's schemas were searched for the column's type in the database.

**Fix.** Both formats pass that type to the same two functions.

**Test.** `the_bytes_of_a_type_that_debezium_does_not_know_are_its_text` in `crates/codec/src/avro/tests.rs`, and `an_avro_schema_shows_a_change_of_scale_upstream` in `crates/connectors/src/kafka/source/tests.rs`.
