# A parameter that was never used was accepted

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** `DELETE ... interval '%s days'` from psycopg 3 deleted all but one day.

**Cause.** Every parameter without a type became a text.

**Fix.** Only one that occurs does. Another fails with 42P18, in live queries too. As in PostgreSQL, an unused parameter whose type is declared is accepted.

**Test.** `a_parameter_that_has_neither_a_type_nor_a_use_is_refused`, in `testing/engine/tests/writes/untyped.rs`.
