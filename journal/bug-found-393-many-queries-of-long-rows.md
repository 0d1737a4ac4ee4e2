# Several queries of long rows overrun a worker's budget together

**This bug is still open.**

**How it showed.** Eight copies of the statement of [access-19](bug-access-19-write-gathered-before-its-size-is-checked.md) were added to the fault `hostile-tokens`, and were not answered within its 30 s.
Alone in a cluster with `--memory 1GiB`, they were refused after 26 to 49 s, and a worker took 1,300 to 1,800 MiB. The gateway stayed at 553 MiB.

**Cause.** It has not been proved. One such query of 240 MB takes a worker to 600 MiB, and nothing seems to count that for the queries that run at once.

**What has been done.** No fix has been tried. The case is a known issue, and belongs in `hostile-tokens` once it is fixed.
