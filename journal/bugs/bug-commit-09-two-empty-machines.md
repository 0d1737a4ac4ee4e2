# Two empty machines began a new log

**How it showed.** Two machines started with empty disks, and the third, which had all the data, started late. The cluster
was ready and empty, and stayed so.

**Cause.** Two witnesses with no ticks were taken for a new cluster, both by etcd's members and by the witnesses themselves.

**Fix.** A log begins only once all three witnesses say that they hold none, even if one has been declared lost. The empty
ones copy from the third when it returns. See also [commit-01](bug-commit-01-a-machine-forgets.md).

**Test.** `two_empty_witnesses_do_not_begin_a_new_log` in `testing/crates/quorum/quorum/ticks.rs`.

**Cost.** A new cluster needs all three witnesses for its first start.
