# A series of bigints overflowed although all its values fit

**How it showed.** `generate_series(-9223372036854775807, 9223372036854775807, 4611686018427387904)` failed with "out of range".

**Cause.** The count was `(last - first) / step`, and each value `first + n * step`, all in `bigint`. The distance may be up to 2^64.

**Fix.** The count is computed in `numeric`, once for each series. The values stay in `bigint`, since there is one for each row: the `n` steps are taken
as two equal halves and a remainder, each of which fits. A constant step of 1 or -1 keeps the single addition.

**Test.** `a_series_of_bigints_may_span_their_whole_range` in `testing/engine/tests/writes/queries.rs`, against PostgreSQL.
