# A sink of final sessions that was created again stopped needlessly

**Found by** the tester of the fixes (a model).

**How it showed.** It named windows as lost that had never existed.

**Cause.** A new sink holds rows only from its creation, and a session may stay in its view for a few seconds, so any gap might have lost one.

**Fix.** Such a session is nearly as long as the retention, so its later rows are still there. Before it stops, the sink asks for the earliest start of the sessions that were unsealed when it last wrote, and goes on if that has not expired.

**Test.** `a_sink_of_sessions_whose_table_is_set_back_goes_on_if_no_session_has_lost_a_row` in `testing/program/cluster/windows/absences.rs`. It fails with the fix taken out. The case of a new sink no longer needs the fix, since the log now counts a sink as having delivered the windows that expired before its creation. A table that has been set back still does.
