# Avro took a domain over `bytea` for text

**Who found it.** A tester of the fixes (a model).

**How it showed.** Its bytes were decoded as base64.

**Cause.** The fix of links-05 went by the name of the type alone.

**Fix.** The bytes for a `bytea` column stay bytes.

**Test.** `the_bytes_of_a_type_that_debezium_does_not_know_are_its_text` in `crates/codec/src/avro/tests.rs`.
