# A spreadsheet's empty rows became rows of nulls (K17)

**Found by** a reading of the manual (a model).

**How it showed.** Two lines of commas gave two more rows.

**Cause.** They were sent like any other line.

**Fix.** `load` skips and counts them. A batch over HTTP still takes such a line as a row of nulls, since a program means it so. Days in Spark's Julian calendar are refused. A line of totals is still loaded if it fits the columns' types, because nothing tells it from data.

**Test.** `whatever_is_done_to_a_file_each_row_is_loaded_once_or_the_load_says_why_not` in `testing/program/api/reloads.rs`, and `parquet_that_would_be_misread_is_refused` in `testing/program/drivers/values.py`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
