# A panic in the parser or the binder would have ended the gateway

**How it showed.** It was found by reading. No text is known that causes such a panic, but any dashboard may have a text parsed
and bound.

**Cause.** `Gateway::interpret` passed a panic on, and the program's panic hook ends the process unless the panic is contained.

**Fix.** `interpret` contains it, and the statement fails. The SQL crate itself does not, so that its tests and fuzzers still see
a panic.

**Test.** `a_panic_in_the_parser_or_the_binder_fails_only_its_statement` in `crates/gateway/src/access/limits.rs`.

**Cost.** None.
