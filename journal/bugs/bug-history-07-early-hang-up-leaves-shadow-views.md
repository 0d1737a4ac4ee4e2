# An early hang-up leaves shadow views

**Who found it.** The tester of the recorded histories (a model).

**How it showed.** A client left within a tick of sending a `PURGE`. Its shadow views ran for good, and blocked `DROP TABLE`.

**Cause.** The guard that dropped them was made only after the log had answered.

**Fix.** They have [a lease in the log](../leases-on-shadow-views.md), which lapses.

**Test.** `shadow_views_go_when_their_client_leaves_or_their_gateway_dies` in `testing/program/api/shadow_views.rs`.
