# Erasure and finality contradicted each other

**Who found it.** It was a known issue.

**How it showed.** One page said that a final window never changes, and another that a `PURGE` changes it. Sinks did some of each.

**Cause.** Nothing said which comes first.

**Fix.** Erasure does, in the view and in its sinks. See [the design](../final-windows-reach-every-sink.md).

dbt missed a change to a connector's options, which nothing showed it. It now compares a hash of them, and fails as it does for another topic (`testing/program/tools/marrow_in_dbt.py`).

JDBC still gets UTC, with a warning. A view is computed once for all its readers, so it cannot follow each one's zone. JDBC sends its machine's zone unasked, so a refusal would lock out programs that the manual says work.

**Test.** `a_window_that_has_not_expired_follows_its_view_through_a_purge_and_a_replacement` in `testing/program/cluster/windows/absences.rs`.
