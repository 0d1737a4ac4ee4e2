# Small batches for a table with a slow default froze a gateway

**How it showed.** A table had the default `md5(repeat(gen_random_uuid()::text, 3000))`. A token that could only insert sent
16 batches of 14 kB that left the column out. For about 15 s another token's batches had no answer, `/readyz` gave 503, and the
node lost touch with its own log. Release 0.1.0 does the same. Twenty small `COPY` statements held up `SELECT 1` for 2.7 s.

**Cause.** A small input is first decoded on an async thread, within a quota of about a millisecond. No quota is charged for
the time that a default takes.

**Fix.** That attempt now also has a budget of work, which expressions are charged to (`crates/gateway/src/decoding.rs`). An input
that exhausts it is decoded on another thread, as a large one is. The other requests above are now answered within half a second,
also if the default has 3 MB. The time on that other thread is the subject of
[found-624](bug-found-624-slow-default-keeps-others-waiting.md).

**Test.** `small_batches_whose_defaults_take_minutes_hold_up_no_other_request` in `testing/program/api/ingest.rs`. By hand, CSV,
NDJSON and `COPY` of 1 to 700 rows got their defaults, whether or not they fitted the first attempt.

**Cost.** A small batch with costly defaults loses its first attempt, and waits for its token's turn. Nothing more is refused.

**Review.** Twelve small batches at a time were sent to tables with a slow `CHECK`, and with defaults that use regular
expressions, `LIKE`, long numbers or costly constants. Another table's batches were answered within 0.1 s throughout. A batch with
a `CHECK` never finishes its first attempt, and generated columns and sequences are not supported. An abandoned attempt left no
trace: 10,360 rows in CSV, NDJSON, Arrow and `COPY`, from 1 to 600 at a time, each arrived once with all four of its defaults,
and every resent batch was recognised.
