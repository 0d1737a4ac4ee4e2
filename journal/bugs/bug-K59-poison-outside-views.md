# A row that kills a worker does so at every restart

**Who found it.** The list of known issues.

**How it showed.** Both replicas, or `serve`, die at every start.

**Cause.** Replicas replay the same log.

**Fix.** In part. A lack of room no longer starts the loop, and [a rebuild](../room-for-copies.md) now leaves out the rows of earlier plain purges, the copies of earlier alterations and dropped indexes. It stays open for a row that kills a table for some other reason. Skipping that row would lose confirmed data, so an administrator must purge it. Nothing was tried for the healthy view that three kills from outside suspend.

**Test.** `testing/program/api/rebuilds.rs` and `testing/program/cluster/poison.rs`.
