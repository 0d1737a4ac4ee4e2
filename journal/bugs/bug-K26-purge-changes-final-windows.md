# Erasure and finality contradicted each other

**Who found it.** It was a known issue.

**How it showed.** One page said that a final window never changes, and another that a `PURGE` changes it. Sinks did some of each.

**Cause.** Nothing said which comes first.

**Fix.** Erasure does, in the view and in its sinks. See [the design](../final-windows-reach-every-sink.md).

dbt missed a change to a connector's options, which nothing showed it. It now compares a hash of them, and fails as it does for another topic (`testing/program/tools/marrow_in_dbt.py`).

JDBC got `at::date` in UTC whatever its zone. It sends its machine's zone unasked, so refusing the connection would lock out most Java programs. Now only the casts, calls, literals and parameters that PostgreSQL would compute in that zone are refused, until the client sets UTC itself.
Computing them in the zone was weighed. It would have changed stored values in silence, and `day = current_date` would compare a view's days in UTC with another zone's.

**Since 0.5.0.** Those guards missed `COPY`, and are gone. Sessions have a zone, and [a definition keeps the one in which it was made](../a-definition-keeps-its-locale.md).

**Test.** `a_window_that_has_not_expired_follows_its_view_through_a_purge_and_a_replacement` in `testing/program/cluster/windows/absences.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
Also `copy_follows_the_settings_both_ways` in `testing/engine/tests/writes/time_zones.rs`.
