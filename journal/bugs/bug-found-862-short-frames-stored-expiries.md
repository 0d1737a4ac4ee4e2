# `lag` and other short frames stored the retractions of expired rows

**How it showed.** By reading. Over 100 ticks, 1,000 rows that expire made the operator write 1,910. Its answers were right.

**Cause.** An arrangement keeps the last step's retractions of expired rows aside, in case a further step at the same time reads it, and writes them out at the next read. The writer avoids that by declaring the earlier time complete. This operator did not, so only the worker's tidying did, about once a second. The operator's test made that call itself after each step, which hid the fault.

**Fix.** The operator declares it before its first read, as a top-k does. The test no longer does so between steps.

**Test.** `short_frames_store_no_retraction_for_a_row_that_expires` counts 1,000 rows written.

**Cost.** None is known. The gain was counted in rows, and not timed.
