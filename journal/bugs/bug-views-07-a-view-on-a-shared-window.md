# A view on a sliding window was suspended

**How it showed.** After a longer window had been dropped and another created, a view that read the shorter window failed an internal check.

**Cause.** The new view chose schedules for the windows inside the view that it read, and so replaced a window whose schedule another was
reading.

**Fix.** The nodes of other views are neither listed nor replaced (`crates/plan/src/windows.rs`).

**Test.** `testing/engine/stories/shared_windows.story`.

**Cost.** None.
