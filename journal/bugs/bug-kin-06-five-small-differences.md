# Five small outcomes differ from PostgreSQL's

**Found by** the tester of the fixes (a model).

**How it showed.** A cursor outlives `ROLLBACK TO`, an ended local setting is null, `USING` shows an integer for a numeric, `json_agg` breaks a line before a null, and `DROP TYPE` misses a view's cast.

**Cause.** Not traced.

**Fix.** `USING` now ignores a scale that was only inferred, and `json_agg` begins no line for a null. Refusing `DROP TYPE` worked, but broke statements that two tests require, and was left out. The cursor and the setting have had no attempt.

**Test.** `using_shows_the_side_that_needs_no_conversion` and `json_agg_begins_no_line_for_a_null` in `testing/engine/tests/writes/values.rs`. The rest is in `testing/known_issues/found/kin-06-small-unlisted-differences.py`, which is expected to fail.
