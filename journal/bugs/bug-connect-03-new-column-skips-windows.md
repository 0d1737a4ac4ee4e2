# A sink that created a table or a column skipped final windows

**Who found it.** The tester of the connectors (a model).

**How it showed.** A window that came and went before the sink had created one of its tables was missing.

**Cause.** The time of all tables was forgotten if that of one was, and no time also meant "carry on".

**Fix.** Each table has its own time, and a table of final windows keeps it when it gains a column. With no time, the sink still gets all that the log has kept for it.

**Test.** `every_kind_of_window_reaches_every_sink_after_an_outage_and_after_a_pause` in `testing/program/cluster/windows/absences.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
