# `serve` started on stale ticks, and answered without acknowledged rows

**Found by** the tester of the operator's tools (a model).

**How it showed.** The folder `ticks` alone was put back from an earlier copy. The server started with only a warning.

**Cause.** Nothing compared the ticks with the snapshots beside them, so the sweep then deleted the files that still had the rows.

**Fix.** A checkpoint of the same history, or a snapshot, that lies beyond the log stops the server, as for [disks-04](bug-disks-04-two-histories-spliced.md).

**Test.** `a_server_does_not_start_on_ticks_that_are_older_than_its_checkpoints_or_its_snapshots` in `testing/program/cluster/lost_history.rs`.
