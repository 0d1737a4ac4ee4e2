# A view of very wide rows took the process far past its budget

**How it showed.** A view that listed 50 rows of 15 MB took a process with `--memory 1GiB` to 1,600 MiB, again at each start.

**Cause.** A merge of sorted runs holds one block of each, and was charged the usual size of a block. But a block holds at least one row, so
fifty runs took 750 MB.

**Fix.** A run knows its largest block. A merge takes only as many runs as fit, and at least two. A set that is handed to a reader is merged
further if a block of each of its runs would be too much.

**A second cause.** With that fix the case still took up to 1,344 MiB. A heap profile showed one chunk of 490 MiB from the scan of the table, and the copy that was made to spill it.
Only a run that had more rows to come limited a scan's piece, so a piece took the last row of every run, and here each run had one row. A run whose last rows are heavy now limits the piece too.

**Test.** `a_merge_takes_fewer_runs_at_once_if_their_rows_are_very_wide` in `testing/engine/tests/step_memory.rs`, and
`a_scan_of_many_runs_that_each_have_one_very_wide_row_takes_them_one_at_a_time` in `crates/dataflow/src/arrangement/tests.rs`.

**Cost.** Very wide rows are merged in more passes, and scanned in more pieces.
