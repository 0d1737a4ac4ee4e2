# A dead gateway leaves its shadow views

**Who found it.** The manual listed it.

**How it showed.** They stayed until they were dropped by hand.

**Cause.** The log did not record whose they were.

**Fix.** They have [a lease in the log](../leases-on-shadow-views.md).

**Test.** `shadow_views_go_when_their_client_leaves_or_their_gateway_dies` in `testing/program/api/shadow_views.rs`.

**What remains.** A statement is still cancelled if its client leaves. Nothing has then been confirmed or changed.
