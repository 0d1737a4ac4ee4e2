# Marrow's views overrun a budget of 512 MiB

**This bug is still open.**

**How it showed.** At 50,000 scans a second under `--memory 512MiB`, the process peaked at 627 to 745 MiB, where 563 are allowed.

**Cause.** A sampling heap profile at a peak of 632 MiB found about 420 live. Of those, 200 were the views' last minute of changes, and 50 were directories and indexes.
The other 210 MiB were resident but not allocated, and 180 still were without huge pages. In two runs that fell behind, ticks and open connections held 50 to 65 MiB as well.

**What has been done.** The history now spills, [small budgets have no huge pages](bug-found-94-huge-pages-under-a-small-budget.md), and the queues shrink while the process is over its budget.
Three runs of a development build on an overloaded machine then peaked at 529, 544 and 582 MiB.

**What is left.** Input is held back only if state that cannot spill takes a sixth of the budget, and here it takes less. Holding it back for any overrun would be the next thing to try.
It needs a limit, or memory that input has no part in would stop the writers for good.
