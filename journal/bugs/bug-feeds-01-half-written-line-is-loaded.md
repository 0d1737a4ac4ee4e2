# `load` stored the half-written last line of a file

**Who found it.** The tester of the fixes (a model) suspected it, and the fixer of the connectors (a model) reproduced it.

**How it showed.** A file that was still being written ended in `3,deliv`, and that row was stored.

**Cause.** The second reading of a file sent whatever had been appended since the first, up to wherever the writer was.

**Fix.** Only the rows that the first reading counted are sent. A writer that has moved on meanwhile has finished the last of those. At first this also cut short a longer file that had been renamed into place (crux-02), so `load` now fails unless the file still begins with its former bytes.

**Left.** If the writer stands still within a line through both readings, the file is byte for byte a finished one without a last line end, as many programs save them. To refuse those would break ordinary loads. Asking the kernel whether the file is open for writing would refuse a program that loads its own temporary file, and sees no writer on another machine. Once the line is finished, a table with a key takes the file again, and for any other `load` asks. Write under a name that begins with a dot, and then rename. `testing/known_issues/found/feeds-01-half-written-line-is-loaded.py` is expected to fail.

**Test.** `a_line_that_is_being_written_while_its_file_is_loaded_is_not_stored_in_part` in `testing/program/api/reloads.rs`. It fails with the program as it was before the fix. `a_longer_file_that_replaces_one_while_it_is_loaded_is_not_taken_for_that_one_grown` is for crux-02.
