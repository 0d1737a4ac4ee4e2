# The errors of a hundred or more views overrun the budget

**This bug is still open.**

**How it showed.** It is a sibling of [found-93](bug-found-93-errors-of-many-views.md). Every view cast a text column to an integer, and every row of every batch raised a different error in each.
Most of the views were suspended, but the process often passed its budget first. These peaks are of a debug build on a busy machine, and vary from run to run.

| `--memory` | views | rows in a batch | peak | peak if the views raise no error |
| --- | --- | --- | --- | --- |
| 256 MiB | 100 | 5,000 of 20 bytes or less | 274 to 374 MiB | 136 MiB |
| 256 MiB | 1,000 | 100 of 400 bytes | 365 MiB | not measured |
| 512 MiB | 400 | 5,000 of 20 bytes | 374 MiB | not measured |
| 512 MiB | 1,000 | 500 of 400 bytes | 719 MiB | 256 MiB |

A server that was killed at a tenth over 256 MiB came back at its first restart.

**Cause.** These likely causes were found by reading, and no profile was taken. The limits on errors are never less than 32 MiB for those that are held and 64 MiB for those that await reporting,
and errors take about three times what is counted. Even beyond the second limit, each view may raise 256 KiB at each time, however many views and times are under way.

**What has been done.** No fix has been tried. Lower limits would suspend views that are within the documented limit of one view.

**Test.** `testing/known_issues/found/found-580-errors-of-hundreds-of-views.py`. It depends on timing, and shows the bug in most runs.
