# A row that no view selected broke all the views of a plan

**How it showed.** Three views differed in `k = 1`, `2` and `3`, and all failed for a row with `k = 9`.

**Cause.** An error is traced to the parameter values of its row. Where the trace was lost, the error went to every instance.

**Fix.** When a plan is chosen, each error node that cannot name all the parameters must also be in the plan that each view would have
alone. Otherwise the views get plans of their own (`crates/plan/src/isolation.rs`).
The same check is made of the choices that release 0.1.0 recorded.

**Test.** "A row that no view selects breaks none of them" in `testing/engine/stories/shared_errors.story`.

**Cost.** Such views no longer share a plan.
