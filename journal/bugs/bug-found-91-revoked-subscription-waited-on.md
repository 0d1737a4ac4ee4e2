# A revoked subscription stayed open while it waited for its view

**How it showed.** After a `PURGE`, a token was dropped and a grant was revoked while the view was computed again. Their subscriptions over
HTTP stayed open for as long as that took. They were sent no rows.

**Cause.** A subscription checked its rights only before it sent something, and its wait for a view has no limit.

**Fix.** It also checks them whenever they change while it waits (`RightsWatch`).

**Test.** `revoking_ends_a_subscription_that_is_waiting_for_its_view` in `testing/program/api/roles.rs`.

**Cost.** Each step of a subscription copies the list of its views.
