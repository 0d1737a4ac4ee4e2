# Debezium's bytes in hexadecimal were read as Base64

**How it showed.** With `binary.handling.mode = hex`, the `bytea` value `\xdeadbeef` was stored as `\x75e69d6de79f`.

**Cause.** Hexadecimal digits are valid Base64. The fix of connectors-13 told apart only Avro's hexadecimal, which has a
prefix.

**Fix.** In every mode but the default, the event's schema declares bytes as a string, and does not name the mode. Such a
string is refused if it has only hexadecimal digits. An event without a schema, or in Avro, does not show the mode here,
so the manual asks for the default.

**Test.** `bytes_that_may_be_in_hexadecimal_are_refused` in `crates/connectors/src/kafka/source/tests.rs`.

**Cost.** With `binary.handling.mode = base64`, one value of three bytes in 256 is refused too, and far fewer longer ones.

**Review.** A second reader ran Debezium with `binary.handling.mode = hex`, on values of one, two and four bytes, an array and an
empty value. The empty value was stored rightly, and the others were refused.
