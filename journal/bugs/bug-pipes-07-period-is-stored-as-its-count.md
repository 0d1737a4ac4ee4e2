# A period of pandas was stored as its count since 1970

**Who found it.** The tester of the connectors (a model).

**How it showed.** The year 2027 became 57.

**Cause.** The decoder of Arrow read the integers beneath the extension type.

**Fix.** Such a column is refused.

**Test.** `a_period_of_pandas_is_not_taken_for_its_count` in `testing/program/api/files.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
