# A view with lag was suspended by an update of wide rows

**How it showed.** `lag()` over one partition of 1,500 rows of 20 kB was suspended as too much at once, in its backfill or when a fifth of the rows were updated. Its frame has two rows.

**Cause.** A window function reads a number of stored updates around a change, and only a run that had that many by itself could bound the read. Wide rows are stored a few at a time,
so until they were merged no run was long enough, and the whole partition was read. [Deleted rows](bug-state-03-window-overshoots-deleted-rows.md) were another way to read too much.
The changes also came in one piece if they shared a long text, since a stored page is weighed with each text once.

**Fix.** Runs that are too short to give a bound alone give one together (`crates/dataflow/src/arrangement/nearby.rs`). A piece of changes that proves too heavy is cut up.

**Test.** `a_neighbourhood_is_bounded_although_no_run_is_as_long_as_its_reach` in `crates/dataflow/src/arrangement/tests.rs`, and
`a_window_takes_rows_that_share_a_long_text_in_pieces` in `testing/engine/tests/wide_ticks.rs`.

**Cost.** Finding the bounds reads one row of each short run, if those have enough updates together.
