# A replaced view wrote a final window twice

**Who found it.** The tester of the connectors (a model).

**How it showed.** A view that waits longer replaced another, and the table got the recent windows of both.

**Cause.** A reload deleted only the windows that the new view had by then.

**Fix.** A reload replaces every window from a start on. See [the design](../final-windows-reach-every-sink.md).

**Test.** `a_window_that_has_not_expired_follows_its_view_through_a_purge_and_a_replacement` in `testing/program/cluster/windows/absences.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
