# A write was gathered in memory before it was refused as too large

**How it showed.** An `INSERT ... SELECT` that was refused as too large first took 880 MiB under `--memory 512MiB`.

**Cause.** All its rows were gathered and sorted before the limits of a transaction were checked.

**Fix.** The rows are counted as they are gathered, and the statement fails as soon as they exceed the limits.

**Test.** `gathering_stops_at_the_limits_of_a_transaction` in `crates/gateway/src/session/changes.rs`.

**Cost.** None.

**Review.** Oversized writes were made with `ON CONFLICT`, `RETURNING`, `ORDER BY`, `UPDATE`, `DELETE`, repeated rows, one repeated key and a long default. All were refused under `--memory 512MiB`. The highest peak was 383 MiB, for a list of `VALUES` with a long default.
