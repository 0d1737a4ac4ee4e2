# `insert_frame` dropped a named index

**Found by** the tester of the clients (a model).

**How it showed.** After `groupby`, every hub was null.

**Cause.** The frame was converted without its index.

**Fix.** An index that is named for a column of the table is sent. An Arrow table that has it only in its metadata is refused.

**Test.** `an_index_fills_the_column_that_it_names` in `testing/program/drivers/values.py`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
