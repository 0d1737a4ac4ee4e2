# `trim(LEADING text, characters)` trimmed both ends

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** `00120` became `12`.

**Cause.** The parser drops the side when it meets a comma.

**Fix.** The tokens become a call of `ltrim`, `rtrim` or `btrim`.

**Test.** `trim_keeps_its_side_in_every_form`, in `testing/engine/tests/writes/grammar.rs`.
