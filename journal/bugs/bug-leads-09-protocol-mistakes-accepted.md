# Four mistakes that PostgreSQL refuses were accepted

**How it showed.** A `Bind` after a failed `Parse` ran the earlier `UPDATE` again. A `Parse` replaced a statement whose name was
in use. An array of `real` was stored as integers, and a carriage return split a row of `COPY` in two.

**Cause.** None of the four was checked.

**Fix.** `Parse` drops the unnamed statement first, and refuses a name in use with `42P05`. The element type of a binary array is
checked. All lines of a `COPY` must end as the first does.

**Test.** `a_parse_that_fails_or_takes_a_used_name_runs_no_other_statement` in `testing/engine/tests/writes/protocol.rs`.
`an_array_of_another_type_and_a_stray_carriage_return_are_refused` in `testing/engine/tests/writes/protocol.rs`.

**Cost.** None.
