# Erasure and finality contradicted each other

**Who found it.** It was a known issue.

**How it showed.** One page said that a final window never changes, and another that a `PURGE` changes it. Sinks did some of each.

**Cause.** Nothing said which comes first.

**Fix.** Erasure does, in the view and in its sinks. See [the design](../final-windows-reach-every-sink.md). The two other parts of that entry, on JDBC and dbt, are not touched.

**Test.** `a_window_that_has_not_expired_follows_its_view_through_a_purge_and_a_replacement` in `testing/program/cluster/windows/absences.rs`.
