# The local hour was stale in a zone with an odd offset

**How it showed.** A view of the hour in the zone `+00:07` was wrong for up to 14 minutes.

**Cause.** The clock for an expression in a time zone moved every quarter of an hour, which suits named zones but not every offset.

**Fix.** Rows whose zone is not a whole number of quarter hours from UTC get a second clock, which moves every minute
(`crates/plan/src/clock/grain.rs`). A constant zone needs only one of the two.

**Test.** `testing/engine/stories/odd_time_zones.story`.

**Cost.** A zone that comes from a column is looked up twice more when its row arrives. The physical plan has a new function, `OrNull`.
While an upgrade is not finalized, a one-off query that needs it is refused.
