# Old rows were confirmed and dropped, even without a retention

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** After `RESET (retention)`, `load`, `COPY` and `INSERT` each confirmed 1,000 old rows, and the table stayed empty.

**Cause.** A former retention applied for ever, since the log's files still had rows that had expired under it. Only a batch's receipt counted rows that were not stored.

**Fix.** The log [clears the expired rows](../taking-old-rows-again.md) when a retention grows. SQL sends a notice for rows that are past the retention, and `load` prints their number.

**Test.** `testing/engine/stories/old_and_early_rows.story`.

Also `a_client_is_told_of_rows_that_are_past_the_retention`, `load_counts_the_rows_that_are_past_the_retention` and `cleared_rows_leave_the_files_and_older_ones_that_arrive_later_stay`.
