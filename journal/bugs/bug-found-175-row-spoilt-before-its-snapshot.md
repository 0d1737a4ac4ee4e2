# A row that fitted stayed missing if it had been spoilt again before its snapshot

**How it showed.** A row that was set aside was corrected, which began a snapshot, and was spoilt again before that
snapshot. Later corrections left it missing. It was counted in `refused_rows`.

**Cause.** The fix of [connectors-15](bug-connectors-15-row-stays-missing.md) takes one snapshot for a row, and
concluded from its absence that its large value does not fit.

**Fix.** The snapshot forgets such a row if it does not fit even without the values that the update left out.

**Test.** `a_row_that_is_spoilt_again_before_its_snapshot_still_arrives_once_it_fits` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** None.
