# A parameter that was used twice took the wrong type

**Who found it.** The tester of edge cases (a model).

**How it showed.** `INSERT ... VALUES ($1, $1)` into a date and a timestamp stored midnight.

**Cause.** The first use that the binder met won, and it met `WHERE` before the select list.

**Fix.** A statement is described in PostgreSQL's order of clauses, and two uses that disagree fail with 42P08. See [typing untyped values](../typing-untyped-values.md).

**Test.** `a_parameter_that_is_used_twice_has_the_type_that_it_has_in_postgresql`, in `testing/engine/tests/writes/untyped.rs`.
