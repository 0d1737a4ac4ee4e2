# A `COPY` with a very slow default kept others' large batches waiting for a minute or more

**How it showed.** Under `--memory 256MiB`, a limited token copied 100,000 rows into a table whose default takes 0.2 s for each row, in a `LIKE`.
Another token's batch of 700 kB had no answer within 40 s. The same rows as a batch of CSV or NDJSON were stopped after 10 s. Arrow was not tried.

**Cause.** The fix for [found-624](bug-found-624-slow-default-keeps-others-waiting.md) stops an input only between slices of up to 256 defaults (`crates/codec/src/decode/defaults.rs`).
A slice was halved if it took too much memory, but not if it took too long.

**Fix.** The first slice has one row. The next is four times as large, up to 256 rows, if that took under 50 ms, and half as large if not.
A default depends only on the input's time and seed and on the row's position, so the slicing changes no value.

**Test.** `defaults_can_be_preempted_after_one_row_and_every_row_gets_its_own` in `crates/codec/src/decode/tests.rs`.
In the case above, the other token's batch is now answered within 30 s.

**Cost.** Each column's defaults take up to four more slices for each input. One row is still not interrupted, and a default that is
slow only now and then can still meet a slice of 256 rows.

**Review.** Of 5,000 rows each in CSV, NDJSON and a `COPY`, every row got its own values in two columns of random UUIDs, and each input had one `now()`. The wait behind a slow default was not measured again.
