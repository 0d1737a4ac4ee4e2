# A quoted array was rounded to the column beside it

**Who found it.** The tester who began from other systems' public reports (a model).

**How it showed.** `kg = ANY('{1.54}')` deleted the parcel of 1.5 kg.

**Cause.** The array took the column's type, with its scale or length.

**Fix.** Its elements have the type that `=` takes beside the column. See [typing untyped values](../typing-untyped-values.md).

**Test.** `every_special_form_types_its_operands_as_in_postgresql`, in `testing/engine/tests/writes/untyped.rs`.
