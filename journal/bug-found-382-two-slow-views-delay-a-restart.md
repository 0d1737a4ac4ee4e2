# Two slow views delay a restart by ten seconds

**This bug is still open.**

**How it showed.** A view answered 0.5 s after a crash while one other view was busy with a tick of 500,000 rows, and after 11 s while two were. With 100,000 rows it took 3 s. No answer was wrong.
Partial checkpoints make no difference.

**Cause.** A replay stays within 16 ticks of every view but the slowest in a hundred, until a view is left behind. A view is allowed 20 µs for each row of its tick before it counts as stuck,
and at most 10 s (`crates/log/src/flow_control/views.rs`). This was read, and agrees with the times above.

**Options.** A replay could allow a tick less time, or use the usual window of 1,024 ticks while a view is on one heavy tick. Either may let the tables run far ahead of sound views, which the narrow window is there to prevent.
Neither was built.
