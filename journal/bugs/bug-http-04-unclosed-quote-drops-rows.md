# An unclosed quote in CSV swallowed the rest of a batch

**How it showed.** If the quote was in the header or in a column that was passed over, the batch got 200 and the rows
after it were neither applied nor listed.

**Cause.** Only the fields that were read were checked. Even then the fault was one row's, so `on_error=skip` dropped
the later rows with it.

**Fix.** Every field is checked. One that opens a quote, runs over further lines and does not end with a closing quote
fails the whole body, with the line on which it began. That includes a field that the opening quote of a later row seems
to close.

**Test.** `a_quote_that_is_not_closed_fails_the_whole_body_wherever_it_is`, in `crates/codec/src/decode/tests.rs`.

**Cost.** Such a body gets 400, also with `on_error=skip`.
