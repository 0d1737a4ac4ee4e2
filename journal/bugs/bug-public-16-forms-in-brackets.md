# Forms in the brackets of a pattern were misread

**Found by** the tester who began from other systems' public reports (a model).

**How it showed.** `[[:<:]]`, `[[.-.]]` and `[[=e=]]` matched other texts.

**Cause.** Patterns were translated as text, and what the translation did not know had the library's meaning.

**Fix.** There is now [a parser and a matcher with PostgreSQL's rules](../regular-expressions-as-postgresql-reads-them.md).

**Test.** `patterns_are_read_as_in_postgresql` in `testing/engine/tests/writes/patterns.rs`.
