# `SET` took whatever followed for its value

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** A parameter became the text `$1`, a missing semicolon swallowed the next statement, and `E'...'` kept its quotes.

**Cause.** The value was the print of all the remaining tokens.

**Fix.** `parse/literal.rs` reads one literal for `SET`, `COPY`, connectors, roles and tokens. Only `search_path` and `DateStyle` take lists. The other prints that are read again were made faithful: the names in `COPY t TO`, and the quotes and doubled signs of a default or a constraint.

**Test.** `a_setting_takes_one_literal`, in `testing/engine/tests/writes/options.rs`.
