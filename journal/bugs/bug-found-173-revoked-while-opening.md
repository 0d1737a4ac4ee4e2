# A revoked grant did not end a subscription that was waiting for its first answer

**How it showed.** After `REVOKE`, the subscription went on waiting, and so went on renewing the lease of its costly
query. It was sent no rows.

**Cause.** The fix of [found-91](bug-found-91-revoked-subscription-waited-on.md) covered only a subscription that had
opened.

**Fix.** A subscription to a query also checks its rights whenever they change while it opens. The same bug was found for views as
[found-183](bug-found-183-revoked-subscription-awaits-backfill.md), and one change fixes both.

**Test.** `revoking_ends_a_subscription_that_is_waiting_for_its_first_answer` in `testing/program/api/intruders.rs`.

**Cost.** None.
