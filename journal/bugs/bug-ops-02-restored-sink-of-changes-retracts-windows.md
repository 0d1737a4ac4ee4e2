# A restored sink of changes retracted final windows

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** A delivered total of 10 became 1. After a log had lost ticks, a PostgreSQL sink did the same.

**Cause.** Only keyed and PostgreSQL sinks compared, and only after a restore.

**Fix.** This format now reads its topic back and compares too. Every sink also does so if its target is at a time at which the log stood still. The log remembers that for 90 s of running, and the sink's report from then on. A sink that is paused or cut off for all of those 90 s may miss it. To compare at every reload would stop sinks that now repair a table which somebody has edited.

**Test.** `a_restored_sink_replaces_no_window_that_counts_rows_which_the_backup_lacks` and `a_sink_replaces_no_window_that_counts_rows_of_ticks_which_the_log_has_lost` in `testing/program/cluster/windows/absences.rs`.
