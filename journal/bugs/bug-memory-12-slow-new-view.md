# A slow new view kept the log from being trimmed, and stopped all input

**How it showed.** A view that needed an hour for its first content was never suspended. The log filled the disk, and every batch for
another table got 503.

**Cause.** Checkpoints wait for every view, but the check for views that have no room to lag skipped one that had no complete time and was
not backfilled in slices.

**Fix.** Such a view, or live query, lags from its creation. The views that a replica starts with are held only to the room on its disk,
since rebuilding them from the tables may rightly take hours.

**Test.** `a_new_view_that_keeps_too_much_of_the_log_before_it_has_any_content_is_suspended` in `crates/cluster/src/tests/local.rs`.

**Cost.** None.
