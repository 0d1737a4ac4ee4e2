# A live query picked two different rows

**How it showed.** A live query that joined one `DISTINCT ON` with itself found a row unequal to itself.

**Cause.** The comparison with the parameter was pushed below one copy of the ranking, so the copies no longer looked alike.

**Fix.** That of [views-13](bug-views-13-one-row-takes-two-places.md): ties are broken by the same columns in every copy.

**Test.** The live queries that `testing/engine/tests/oracle/generate/ties.rs` writes for `views_equal_postgresql_at_every_complete_time`.

**Cost.** See [views-13](bug-views-13-one-row-takes-two-places.md).
