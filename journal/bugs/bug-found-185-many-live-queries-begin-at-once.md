# Live queries that began together overran the budget

**How it showed.** Under `--memory 256MiB`, 75 live queries with `string_agg` over 50,000 rows took the process to between 370 and 790 MiB during their backfills.

**Cause.** It was not profiled. It was seen on a branch that lacked the fix of [memory-08](bug-memory-08-one-large-write-under-many-views.md), which bounds what many backfilling operators hold between their turns.

**Fix.** Nothing more was changed. With both branches merged, eight runs of the reproduction and of variants peaked at 197 to 225 MiB. In two of them all 75 queries were answered.
With one worker and the full table, some were refused or were stopped for falling behind. An earlier build peaked at 389 MiB on one of those two variants.

**Test.** Those of memory-08.

**Cost.** None beyond that of memory-08.
