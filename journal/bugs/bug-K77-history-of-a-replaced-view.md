# A view's history begins again when it is replaced

**This bug is fixed in part.**

**Found by** a reading of the manual (a model).

**How it showed.** A subscriber that resumes from before a replacement gets 410. One that stays connected goes on.

**Cause.** The old view's history lasts only as long as a reader holds it.

**Fix.** Each gateway [keeps it for a minute](../resuming-across-a-replacement.md).

**Test.** `testing/program/api/replaced_views.rs`.

**What remains.** The decision lists the limits, and `entry-77` shows one. A subscription to `*` still ends at a new view, since its client has no columns for that.
