# A retention given as a parameter was one second

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** `ALTER TABLE scans SET (retention = %s)` from psycopg 3 erased the table.

**Cause.** Any expression was printed to make an option's text, and the parser of intervals passes over the `$` of `$1`.

**Fix.** An option takes one literal or word. Its interval may have no stray sign and no number without a unit, so `'$1 days'` and `30` are refused too. The same holds for `VALID FOR` and the timeouts. See [reading limits of time](../reading-limits-of-time.md).

**Test.** `a_limit_that_is_not_plainly_a_length_of_time_is_refused`, in `testing/engine/tests/writes/options.rs`.
