# Tens of thousands of plain views overrun a budget of 256 MiB

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, creating 30,000 plain views, 5,000 at a time, peaked at 306 MiB, where 281 are allowed. With 60,000 the process peaked at 489 MiB, and stayed above 400 MiB. With 10,000 it peaked at 177 MiB.

**Cause.** Only materialized views and live queries are limited by the budget. A plain view takes about 6 kB in the copies of the catalog that a process holds, and those cannot go to disk.

**What has been done.** No fix has been tried. It was found while measuring [found-735](bug-found-735-former-catalogs-overran-the-budget.md).

**Test.** `testing/known_issues/found/found-736-plain-views-are-not-limited.py`.
