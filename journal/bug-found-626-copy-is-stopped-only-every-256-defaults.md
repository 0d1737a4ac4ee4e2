# A `COPY` with a very slow default keeps others' large batches waiting for a minute or more

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, a limited token copied 100,000 rows into a table whose default takes 0.2 s for each row, in a `LIKE`.
Another token's batch of 700 kB had no answer within 40 s. The same rows as a batch of CSV or NDJSON were stopped after 10 s. Arrow was not tried.

**Cause.** The fix for [found-624](bug-found-624-slow-default-keeps-others-waiting.md) stops an input only between slices of up to 256 defaults (`crates/codec/src/decode/defaults.rs`).
A slice is halved if it takes too much memory, but not if it takes too long.

**Why it is open.** No fix was built. A slice could be given a budget of work, as a piece of a constraint is.

**Test.** `testing/known_issues/found/found-626-copy-is-stopped-only-every-256-defaults.py`.

**Cost.** None, since nothing was changed.
