# A purge ended a connected subscriber

**How it showed.** If the views took over 5 s to compute after a `PURGE`, a connected subscription ended with `unavailable`, and could not be resumed.

**Cause.** A subscription waited for its view's replacement as a read does, which gives up after 5 s without a replica that has caught up. After a purge there is none until
all views have been computed.

**Fix.** A subscription that is under way waits for a replacement without a limit, as it does for its next step. That holds for live queries too.

**Test.** `a_connected_subscriber_waits_for_its_view_however_long_no_replica_is_ready_after_a_purge` in `testing/program/cluster/poison.rs`.

**Cost.** None.
