# `SHOW SESSIONS` shows the values in a URL

**Who found it.** The tester of load and limits (a model).

**How it showed.** It listed a subscription's parameters, and a batch's defaults after those rows had been purged.

**Cause.** A request was listed with its whole query string.

**Fix.** Only the options `views`, `query` and `op` are listed with their values.

**Test.** `the_list_of_sessions_leaves_out_the_values_in_a_url` in `testing/program/api/disclosure.rs`.
