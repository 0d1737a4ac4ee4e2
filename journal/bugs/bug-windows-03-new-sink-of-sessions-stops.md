# A sink of final sessions that was created again stopped needlessly

**Found by** the tester of the fixes (a model).

**How it showed.** It named windows as lost that had never existed.

**Cause.** A new sink holds rows only from its creation, and a session may stay in its view for a few seconds, so any gap might have lost one.

**Fix.** Such a session is nearly as long as the retention, so its later rows are still there. Before it stops, the sink asks for the earliest start of the sessions that were unsealed when it last wrote, and goes on if that has not expired.

**Test.** `a_sink_that_knows_nothing_of_its_tables_windows_keeps_them_and_goes_on` in `testing/program/cluster/windows/absences.rs`. It now passes without this fix too, for a reason that was not found.
