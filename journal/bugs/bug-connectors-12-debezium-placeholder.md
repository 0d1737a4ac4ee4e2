# Debezium's placeholder was stored as a value

**How it showed.** An update that left out a large `bytea` or array overwrote it with the placeholder.

**Cause.** Only the placeholder for text was known.

**Fix.** The forms for bytes, arrays and `hstore` are refused too. For some arrays, such as `float8[]`, Debezium sends a
plain null, which no reader can tell from a real one. The manual asks for `REPLICA IDENTITY FULL`.

**Test.** `an_event_that_leaves_out_a_large_value_of_any_type_is_refused` in
`crates/connectors/src/kafka/source/tests.rs`.

**Cost.** None.
