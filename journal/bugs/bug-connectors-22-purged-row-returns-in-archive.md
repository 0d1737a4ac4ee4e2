# A purged row came back in an archive

**How it showed.** A `PURGE` returned while the sink was working on a window, and the row was archived afterwards, in 11 of 27 attempts.

**Cause.** The sink committed what it had read before the purge. Nothing tied its commit to the view that it had read.

**Fix.** The sink's connector record names the id of the view, and the sequencer applies it only while that view exists. A purge, a truncation or a
replacement gives the view a new id, and the sink then reads again.

**Test.** `rows_that_were_read_from_a_view_before_a_purge_are_passed_over` in `crates/log/src/tests/connector_records.rs`.

**Cost.** A connector record has the new field `read_from`. It is used from cluster version 2, so the race remains until an upgrade is finalized.
