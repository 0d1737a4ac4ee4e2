# Five small outcomes differ from PostgreSQL's

**Found by** the tester of the fixes (a model).

**How it showed.** A cursor outlives `ROLLBACK TO`, an ended local setting is null, `USING` shows an integer for a numeric, `json_agg` breaks a line before a null, and `DROP TYPE` misses a view's cast.

**Cause.** Not traced.

**Fix.** None was tried yet. Each needs its own.

**Test.** `testing/known_issues/found/kin-06-small-unlisted-differences.py`, which is expected to fail.
