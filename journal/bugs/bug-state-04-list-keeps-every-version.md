# A new list gathered every version of a busy row

**How it showed.** A view with `string_agg` on a large table was suspended as too much at once during its backfill, while one group of 1 MB
was being replaced again and again.

**Cause.** A sliced backfill held back all retractions until its last slice and let the additions through, so the list was built from every
version that its rows had had.

**Fix.** A list needs no such gate. Its entries simply add up, and it leaves out an entry whose retraction has come before its slice.

**Test.** `a_list_that_is_backfilled_in_slices_keeps_one_version_of_a_busy_row` in `testing/engine/tests/wide_ticks.rs`.

**Cost.** None. A list that is being backfilled saves one arrangement less.
