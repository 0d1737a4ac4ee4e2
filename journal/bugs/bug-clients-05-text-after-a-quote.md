# Text after a closing quote was stored garbled

**Found by** the tester of the clients (a model).

**How it showed.** A field with `\"` lost its quotes.

**Cause.** The parser goes on unquoted after a closing quote, and has no strict mode.

**Fix.** Such a row is malformed, and such a header is refused.

**Test.** `nothing_of_a_damaged_or_garbled_file_is_loaded` in `testing/program/api/reloads.rs`. It was seen to fail with this fix taken out.
