# A purge kept rows in silence

**How it showed.** A `PURGE` answered with plain success, although it had kept the rows for which its condition was true but
[too costly](bug-leads-02-slow-purge-stops-views.md).

**Cause.** Replicas and compaction judge the rows later, and the statement read none.

**Fix.** Once the purge has committed, the gateway reads the table from the log, up to the first such row, and gives a notice if it finds one. If it has not
finished in 10 s, the notice says that. The check follows the commit, so it cannot keep an administrator from getting out of a poisoned log. It is left out
where the condition only compares values or takes their length.

**Test.** `a_purge_warns_of_the_rows_that_it_keeps_as_too_costly` in `testing/program/api/suspension.rs`.

**Cost.** The answer to a purge whose condition computes with text, numerics or other long values comes up to 10 s later. Its effect is not delayed.
