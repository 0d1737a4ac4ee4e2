# A purged window stayed in sinks

**Who found it.** The tester of the connectors (a model).

**How it showed.** A customer's session left the view, and stayed in the table and the topic.

**Cause.** A window with no row in the view was taken to have expired.

**Fix.** Its start decides whether it has expired. Keyed records state that in a new header. See [the design](../final-windows-reach-every-sink.md).

**Test.** `a_window_that_has_not_expired_follows_its_view_through_a_purge_and_a_replacement` in `testing/program/cluster/windows/absences.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
