# A statement that was not UTF-8 was stored as other text

**How it showed.** Latin-1 bytes in a statement were stored as U+FFFD, so that distinct keys merged. A `DELETE` with a zero byte
before its `WHERE` deleted every row.

**Cause.** The protocol's codec replaces invalid bytes, and cuts a string at its first zero byte.

**Fix.** The bytes of each `Query` and `Parse` are checked before the codec sees them. A client that asks for another encoding is
refused when it connects.

**Test.** `a_statement_that_is_not_utf8_or_has_a_zero_byte_is_refused` in `testing/engine/tests/writes/protocol.rs`.

**Cost.** One more copy of each message.
