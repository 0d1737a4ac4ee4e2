# A transaction that replaced a view twice failed if a dependent was suspended

**How it showed.** An administrator had suspended a dependent of a view. A transaction that replaced the view twice, or replaced it and dropped the dependent, failed with
`view_suspended`. This was caused by the fix of [found-256](bug-found-256-a-replacement-resumed-a-suspended-dependent.md).

**Cause.** The commit waited for each shadow view that was not suspended in the transaction's last catalog. That says nothing of a view that it no longer has.

**Fix.** The commit waits only for the shadow views of views that are in that catalog, and are not suspended there.

**Test.** `a_replacement_does_not_wait_for_a_suspended_dependent_that_its_transaction_replaces_again_or_drops` in `testing/program/api/suspension.rs`.

**Cost.** None.
