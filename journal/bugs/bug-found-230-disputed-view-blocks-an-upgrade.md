# A view about which two releases disagreed kept an upgrade from ending

**How it showed.** A cluster of 0.1.0 had a view that matched `\w` against `é`, which the next release answers otherwise. The view was stopped, as the manual says. But both gateways then
failed `/readyz`, and `upgrade` waited for them for ever. So did the rollback.

**Cause.** The fix of [cluster-11](bug-cluster-11-ready-with-a-full-disk.md) made a gateway unready for any view that had failed in its feed. A disagreement is recorded there too, although it is the same on every gateway.

**Fix.** Such a view does not count as missing (`Feed::missing_views` in `crates/cluster/src/feed/mod.rs`). Reads of it fail as before, and the alert `ViewStopped` reports it.

**Test.** `a_mirror_misses_a_view_that_failed_there_but_not_one_about_which_the_replicas_disagree` in `crates/cluster/src/feed/tests.rs`.

**Cost.** None.

**Review.** Clusters of 0.1.0, with one shard and with two, had that view, a view on it, and one that fails only in the new release. Each was upgraded, restarted, rolled back, upgraded again and finalized, and every command ended within 10 s.
Both gateways were ready after each step. After each upgrade, reads of the three views failed as `damaged`, while another view stayed exact under writes. After the restart, and after the rollback, the three answered as the running release does.
