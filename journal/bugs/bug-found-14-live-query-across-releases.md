# A live query could not be resumed during an upgrade

**How it showed.** The fault `upgrade`, between release 0.1.0 and this one, broke the promise that a minute can be resumed. A subscriber to a query
got 410 for a time that was half a second old, when it moved between gateways of the two releases.

**Cause.** A gateway finds a live query by its digest, which [had become SHA-256](bug-access-11-forged-node-id.md). So each release ran a copy of its own, which also counted
twice against the role's limit.

**Fix.** A gateway also looks for the digest of 0.1.0. Since that can be forged, it then compares the two queries by their SHA-256. Until the upgrade is
finalized, a new live query gets the old digest too, unless another query has taken that.

**Test.** `a_live_query_is_shared_with_the_first_release_unless_its_digest_was_forged` in `testing/crates/plan/plans/releases.rs`, and the fault `upgrade`
with `--bin` set to release 0.1.0.

**Cost.** Binding a live query hashes it twice. A query that this release binds differently, because of a fix, is still a different query.
