# An earliness kept earlier bad rows from being deleted

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** `DELETE` and `UPDATE` of a row dated ten years ahead failed with `too_early`.

**Cause.** Deletes were judged by both cutoffs, though only the lateness guards a promise.

**Fix.** No delete is too early.

**Test.** `testing/engine/stories/old_and_early_rows.story`.
