# Pages of an unchanging table lost rows

This is the same bug as [sql-15](bug-sql-15-pages-skip-equal-values.md), which gives the cause, the fix and the test.
