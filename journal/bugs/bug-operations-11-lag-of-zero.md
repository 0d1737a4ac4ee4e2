# A gateway reported no lag while no view answered

**How it showed.** A gateway that started while the workers were down reported a lag of 0, so the alert `AnswersLate` was silent.

**Cause.** The lag was taken only from views that had a complete time at that gateway.

**Fix.** A view that no replica serves to the gateway counts as behind for as long as that has been so.

**Test.** `a_gateway_that_starts_while_no_worker_runs_reports_that_its_views_are_late` in `testing/program/cluster/operations.rs`.

**Cost.** None.
