# A refused row's error names hidden tables

**Who found it.** The tester of limits and access (a model).

**How it showed.** A role that could read one view was told the names of its table, the source and the table of refused rows.

**Cause.** Every reader of a view got the same text.

**Fix.** Only administrators get it. Roles are told that a table lacks rows which its source has refused.

**Test.** `the_error_of_a_refused_row_loses_the_names_of_its_table_and_its_source` in `crates/gateway/src/access/row_errors.rs`, and `a_rows_error_tells_a_role_no_value_of_a_table_that_it_cannot_read` in `testing/program/api/disclosure.rs`.
