# Very large defaults of a batch or a `COPY` overran the memory before they were charged

**How it showed.** With `--memory 256MiB`, a table had a default of 972 kB that called `gen_random_uuid()`. A small batch in
Arrow, or a `COPY`, that left the column out was rightly refused as too large, but only after the process had taken 537 MiB.

**Cause.** Defaults were computed for 256 rows at a time, and charged afterwards. That assumed that a default has one function
that lengthens a text, but it can join many.

**Fix.** The rows are computed within 16 MiB, and their number is halved until they fit (`crates/codec/src/decode/defaults.rs`).
Both cases now take 135 MiB or less.

**Test.** `the_large_defaults_of_a_batch_are_computed_within_the_memory` in `testing/program/api/ingest.rs`.

**Cost.** Up to eight attempts are thrown away for each column whose default is that large.

**Review.** No caller decodes within another meter, so the new one hides nothing from a role's limit. CSV, NDJSON and `COPY` of
1 to 700 rows got distinct defaults of up to 62 kB, or computed from 108 kB. The time that defaults take was not bounded, which is
[found-623](bug-found-623-slow-default-froze-a-gateway.md) and [found-624](bug-found-624-slow-default-keeps-others-waiting.md).
