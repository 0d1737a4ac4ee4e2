# An outage of the log leaves shadow views

**Who found it.** The tester who followed up leads (a model).

**How it showed.** A `PURGE` got 503 while both sequencers were down, and its shadow views stayed.

**Cause.** Their guard gave up at its first failure to reach the log.

**Fix.** They have [a lease in the log](../leases-on-shadow-views.md), which any gateway ends once the log is back.

**Test.** `shadow_views_go_when_their_client_leaves_or_their_gateway_dies` in `testing/program/api/shadow_views.rs`.
