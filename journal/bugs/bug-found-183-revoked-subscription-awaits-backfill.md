# A subscription that was waiting for a backfill outlived its grant

**How it showed.** A subscription was opened on a view that was being backfilled, and its role's grant was then revoked. It stayed open, by
both protocols, for as long as the backfill took. It was sent no rows.

**Cause.** The fix of [found-91](bug-found-91-revoked-subscription-waited-on.md) watched the caller's rights only once a subscription had opened.

**Fix.** It watches them while it opens too (`crates/gateway/src/follow/rights_watch.rs`).

**Test.** `revoking_ends_a_subscription_that_is_waiting_for_a_backfill` in `testing/program/api/roles.rs`.

**Cost.** None.
