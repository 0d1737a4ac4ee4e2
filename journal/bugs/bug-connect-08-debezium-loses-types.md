# Debezium lost the values of several types

**Who found it.** The tester of the connectors (a model).

**How it showed.** Composites, multiranges and nested arrays became null or nonsense.

**Cause.** Debezium leaves out a type that it does not know, and only warns if it cannot convert a value.

**Fix.** The shipped configuration sends unknown types, which are read as their text, and fails at a value that cannot be converted. What Debezium makes of a nested array is refused, and with it a real array of only nulls, unless it is of text. An `interval[]` is still in no event.

**Test.** `an_unknown_type_is_read_as_its_text_and_a_spoilt_array_is_refused` in `crates/connectors/src/kafka/source/tests.rs`. It was seen to fail with this fix taken out.
