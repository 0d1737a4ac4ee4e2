# `SIMILAR TO` lost its place in brackets

**Found by** the tester who began from other systems' public reports (a model).

**How it showed.** `'[[:alnum:]_]+'` refused `BAY_7`.

**Cause.** The first `]` was taken for the end of the brackets.

**Fix.** Brackets are counted, and one that comes first is a member.

**Test.** `patterns_are_read_as_in_postgresql` in `testing/engine/tests/writes/patterns.rs`.
