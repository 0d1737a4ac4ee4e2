# `ntile($1)` was said to be zero

**Who found it.** The tester who began from other systems' public reports (a model).

**How it showed.** So was `nth_value(x, $1)`, and frames, `TUMBLE`, `convert_to` and `pg_input_is_valid` refused parameters too.

**Cause.** A statement is described with nulls for its parameters, and these places refuse a null.

**Fix.** They take a stand-in while the statement is only described.

**Test.** `every_special_form_types_its_operands_as_in_postgresql`, in `testing/engine/tests/writes/untyped.rs`.
