# One read error ended a view at a gateway

**Found by** the tester of the disks (a model).

**How it showed.** The gateway answered 500 for that view from then on.

**Cause.** Only a view that the disk had refused was fetched again.

**Fix.** So is one that the disk has lost. Meanwhile its readers get 503.

**Test.** `a_view_that_a_mirrors_disk_has_lost_is_fetched_again` in `crates/cluster/src/feed/large_tests.rs`.
