# `COPY (NULL $$NA$$)` stored the marker as text

**Who found it.** The tester of edge cases (a model).

**How it showed.** So did `U&'NA'`.

**Cause.** An option that was not in plain quotes was printed with its quotes.

**Fix.** The option is read by `parse/literal.rs`.

**Test.** `an_option_of_copy_may_be_in_any_quotes`, in `testing/engine/tests/writes/options.rs`.
