# A restored sink overwrote final windows with short totals

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** A delivered total of 10 became the 1 that the backup had.

**Cause.** A reload replaces every window that has not expired.

**Fix.** Until it has delivered in the restored log, a sink stops sooner than change or delete a final window. See [the design](../final-windows-reach-every-sink.md).

**Test.** `a_restored_sink_replaces_no_window_that_counts_rows_which_the_backup_lacks` in `testing/program/cluster/windows/absences.rs`.
