# An error sends a row's escape codes to the terminal

**Who found it.** The tester of load and limits (a model).

**How it showed.** `watch` printed the error of a view, which quoted a row's text as it was. `load` did the same with a file's text.

**Cause.** Only the cells of rows were cleaned.

**Fix.** Control characters are also removed from those errors, and from the one with which any command exits.

**Test.** `an_error_that_quotes_a_row_sends_no_command_to_the_terminal` in `testing/program/api/disclosure.rs`.
