# A slow live query that is computed again prevents every checkpoint

This bug is open, and is among the README's known issues.

**How it showed.** A role had a live query that would take most of an hour to catch up, and both workers lost their disks before it had been stopped. In three minutes it was not stopped, and no checkpoint was saved.
With the disks kept, it was stopped after two and a half minutes, as [found-251](bug-found-251-slow-live-query-across-a-restart.md) intends.

**Cause.** A replica that is rebuilt from the tables judges no live query until that has caught up, since a sound one may take hours there. A checkpoint waits for every live query.

**Why it is not fixed.** A fixed time limit would stop sound queries again, as in [found-08](bug-found-08-live-query-blamed-for-a-rebuild.md). A limit that follows what the query cost before the rebuild might do, but nothing keeps that figure. It has not been tried.

**Test.** `testing/known_issues/found/found-354-slow-live-query-after-a-rebuild.py`, which is expected to fail.
