# A view with lag was suspended when a range of rows was deleted

**How it showed.** Deleting 100,000 consecutive rows of a large partition suspended a view with `lag()` as too much at once.

**Cause.** A window function reads a number of stored updates around a change, and multiplied that number until it got past the rows that
had just been deleted. The last read then brought up to three times as many live rows, which were all gathered and charged.

**Fix.** When a read is too short and the rows beyond it have been deleted, the operator passes over those without keeping any, and counts
its reach from their far end.

**Test.** `a_window_reads_little_beyond_a_long_range_of_deleted_rows` in `testing/engine/tests/wide_ticks.rs`.

**Cost.** A read that proves too short is followed by one more short read. Deleted rows that have not been compacted are read twice.
