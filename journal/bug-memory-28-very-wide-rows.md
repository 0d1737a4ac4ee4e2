# A view of very wide rows took the process far past its budget

**How it showed.** A view that listed 50 rows of 15 MB took a process with `--memory 1GiB` to 1,600 MiB, again at each start.

**Cause.** A merge of sorted runs holds one block of each, and was charged the usual size of a block. But a block holds at least one row, so
fifty runs took 750 MB.

**Fix.** A run knows its largest block. A merge takes only as many runs as fit, and at least two. A set that is handed to a reader is merged
further if a block of each of its runs would be too much.

**The bug is still open.** With the fix the case stayed just within its budget in one run, but took 1,344 MiB of 1,126 in a later one on a busy machine.

**Test.** `a_merge_takes_fewer_runs_at_once_if_their_rows_are_very_wide` in `testing/engine/tests/step_memory.rs`.

**Cost.** Very wide rows are merged in more passes.
