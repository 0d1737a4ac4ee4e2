# The view of all windows had a gap after a retention was shortened and restored

**How it showed.** While the sink stood still, the retention went from an hour to 17 s and back. The view then answered without the windows that had
expired in between.

**Cause.** The view knew only the present retention, and the deadline that the sink had last written.

**Fix.** The view also fails if the next window expired under a former retention. The cutoff of the one that the statement supersedes is not known
until the commit, so the view goes on applying that retention to any progress that is older than it. A longer lateness that follows before a window
has been sealed writes the view again, with the exact cutoff.

**Test.** `windows_that_a_former_retention_expired_are_an_error_and_not_a_gap` and
`windows_that_expire_before_a_longer_retention_commits_are_an_error_and_not_a_gap` in `testing/program/api/archives.rs`.

**Cost.** Until a window has been sealed under a retention, one transaction cannot both lengthen it and set a lateness that it would be too short for.
Two transactions can.
