# One read error suspended a view

**Found by** the tester of the disks (a model).

**How it showed.** The suspension was in the log, and outlasted a restart.

**Cause.** A failed read of a view's rows counted as that view's failure.

**Fix.** It ends the replica, as a failed read of a page does, whether it strikes a view or a query. `serve` then starts its replica again after either kind, where it used to exit after a scratch page was lost.

**Test.** `a_view_whose_rows_the_disk_has_lost_is_not_suspended_but_restored` in `crates/cluster/src/tests/local.rs`.
