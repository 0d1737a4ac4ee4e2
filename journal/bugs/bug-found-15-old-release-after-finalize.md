# The old release waited for ever on a finalized cluster

**How it showed.** A cluster was upgraded, finalized and stopped. Started with release 0.1.0, every node waited for ever, and advised that "a new cluster
must have no `layout-version`". The manual promises that it refuses to start and says why.

**Cause.** The [link between ticks](bug-commit-01-a-machine-forgets.md) was wrapped around the whole stored tick. The old release could not find the layout in
its ledger, and so never learned the cluster version.

**Fix.** The link goes with the tick's content, inside the envelope that holds the layout.

**Test.** `the_first_release_can_read_the_cluster_version_of_a_chained_tick` in `crates/quorum/src/layout/tests.rs`.

**Cost.** A witness decodes a tick's layout in order to get at its link. The format that changed had not been released.
