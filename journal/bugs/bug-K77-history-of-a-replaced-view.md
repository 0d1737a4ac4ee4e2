# A view's history begins again when it is replaced

**This bug is open.**

**Found by** a reading of the manual (a model).

**How it showed.** A subscriber that resumes from before a replacement gets 410. One that stays connected goes on.

**Cause.** The old view's history lasts only as long as a reader holds it.

**Test.** The history checker allows it.

**What was weighed.** A gateway could keep retired views for a minute, and hand a resuming subscriber over as it does a connected one. That would hold both views' rows after every replacement, would not outlast the gateway, and must not apply after a purge. It was not built.
