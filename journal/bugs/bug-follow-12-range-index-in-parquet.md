# `load` dropped an evenly spaced index of pandas

**Found by** the tester who followed up leads (a model).

**How it showed.** The hubs 1, 2 and 3 were null.

**Cause.** pandas keeps such an index only in the file's metadata.

**Fix.** `load` makes the column from that, if the table has it.

**Test.** `an_index_fills_the_column_that_it_names` in `testing/program/drivers/values.py`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
