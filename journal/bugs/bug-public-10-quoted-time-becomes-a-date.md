# A quoted time beside a date lost its hours

**Who found it.** The tester who began from other systems' public reports (a model).

**How it showed.** `OVERLAPS` missed a closure, and `generate_series` had one row for four.

**Cause.** Both gave their arguments a common type, as `CASE` does.

**Fix.** Both choose among PostgreSQL's overloads. See [typing untyped values](../typing-untyped-values.md).

**Test.** `every_special_form_types_its_operands_as_in_postgresql`, in `testing/engine/tests/writes/untyped.rs`.
