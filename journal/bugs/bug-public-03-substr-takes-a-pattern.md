# `substr(text, $1)` matched a pattern

**Who found it.** The tester who began from other systems' public reports (a model).

**How it showed.** An `UPDATE` with it overwrote barcodes with nulls.

**Cause.** `substr` was bound as `substring`, which prefers a text for an untyped argument.

**Fix.** Each has its own overloads, and `substring(text FOR count)` casts its count. See [typing untyped values](../typing-untyped-values.md).

**Test.** `every_function_and_operator_types_its_arguments_as_in_postgresql`, in `testing/engine/tests/writes/untyped.rs`.
