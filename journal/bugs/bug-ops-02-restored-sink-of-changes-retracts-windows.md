# A restored sink of changes retracted final windows

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** A delivered total of 10 became 1. After a log had lost ticks, a PostgreSQL sink did the same.

**Cause.** Only keyed and PostgreSQL sinks compared, and only after a restore.

**Fix.** This format now reads its topic back and compares too. Every sink also does so if its target is at a time at which the log stood still. The log remembered that for 90 s at first, and now does until every sink of final windows has delivered a later time. Beyond 256 outages it joins the latest, which can only make a sink compare needlessly. To compare at every reload would stop sinks that now repair a table which somebody has edited.

**Test.** `a_restored_sink_replaces_no_window_that_counts_rows_which_the_backup_lacks` and `a_sink_replaces_no_window_that_counts_rows_of_ticks_which_the_log_has_lost` in `testing/program/cluster/windows/absences.rs`.
The log's memory is tested by `an_outage_is_remembered_until_every_sink_of_final_windows_has_passed_it` in `crates/log/src/tests/altered_limits.rs`.
That was seen to fail with the fix taken out. A real sink that was paused for 100 s lost a window on release 0.4.0, and now stops.
