# An archive could read its view in the millisecond before a copied table had its rows

**How it showed.** A `CHECK` was added just as the next window of a paused archive began to expire. The sink then stored that window as empty, and its
total was lost.

**Cause.** The table is made anew at one time, and gets its rows a millisecond later. A sink that is behind reads the view as of the last millisecond
in which its next window was whole, which could be that one.

**Fix.** The sink uses a past time only if the view's history goes back further. Otherwise it computes the windows from the log.

**Test.** `a_constraint_that_commits_as_a_window_begins_to_expire_loses_no_window` in `testing/program/api/archives.rs`. It races with the next tick,
and failed in one run of three without the fix.

**Cost.** A sink that is behind reads its view twice.
