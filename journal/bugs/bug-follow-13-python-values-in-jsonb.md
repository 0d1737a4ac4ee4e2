# Python sent numbers and booleans inside `jsonb` as strings

**Found by** the tester who followed up leads (a model).

**How it showed.** NumPy's `True` became `"True"`, and `NaT` became text.

**Cause.** Every type that `json` does not know was written with `str`.

**Fix.** Numbers are written as numbers, and `NaT` and `NA` as null. TypeScript's `bigint` and typed arrays had the same fault. A `text` column now refuses these numbers, as it does any other.

**Test.** `numbers_in_documents_keep_their_kind_and_their_digits` in `testing/program/drivers/values.py`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
