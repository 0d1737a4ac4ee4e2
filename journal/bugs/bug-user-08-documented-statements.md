# `CREATE TABLE t (a, b) AS` and `->>-1` were refused

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** The manual lists both.

**Cause.** The parser wants a type for each column, and the lexer took the sign into the operator.

**Fix.** Both are respelled before they are parsed.

**Test.** `create_table_as_may_name_its_columns`, in `testing/engine/tests/writes/grammar.rs`.
