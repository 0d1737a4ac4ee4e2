# An error in part of a window stopped an archive for good

**How it showed.** An archive of `HOP` windows that had fallen behind failed for ever with a division by zero, although no whole window had that
error.

**Cause.** The windows were computed again from only the rows that they need. Those rows are also in neighbouring windows, whose parts were computed
too, and whose errors counted.

**Fix.** The recomputation filters on the window's start below the grouping and the view's expressions, and reads only the rows of the windows that it
wants.

**Test.** `an_error_in_part_of_a_window_that_is_archived_does_not_stop_an_archive` in `testing/program/api/archives.rs`.

**Cost.** None.
