# A retention that the upgrade had lengthened could not be set back

**Found by** the tester of the operator's tools (a model).

**How it showed.** The upgrade's step was refused beneath a view with `EMIT FINAL`, and for a replicated table.

**Cause.** Both refused any change of retention, though only a longer one can harm them.

**Fix.** A shorter one is allowed. The final views are bound again in the same change.

**Test.** `a_shorter_retention_stops_only_the_sinks_whose_windows_it_takes` in `testing/program/cluster/windows/absences.rs`.
