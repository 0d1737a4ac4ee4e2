# A live query dropped the offset of a parameter

**Who found it.** The tester of the connectors (a model).

**How it showed.** It missed a row that had been inserted with the same time.

**Cause.** A `timestamp` parameter was read as a literal of SQL, and a batch converts to UTC.

**Fix.** The parameter is converted too, and so is an array of such times.

**Test.** `a_live_query_drops_no_offset_and_no_column` in `testing/program/drivers/outcomes.py`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
