# A failing row was left out in silence

**How it showed.** A query cast a bad text, and also read a view that had the same cast for other rows. It answered as if the bad row were
not there.

**Cause.** The search for errors stopped at the root of each view that a query reads. The root of a parameterized plan can be the very node
that the query computes for other values, whose errors the view does not have.

**Fix.** A query reads such a view through a node that has only that view's rows, and the search stops there
(`crates/plan/src/failures.rs`).

**Test.** "A query reports its own errors" in `testing/engine/stories/shared_errors.story`.

**Cost.** Readers of different instances of a plan that can fail no longer share what they build on it.
