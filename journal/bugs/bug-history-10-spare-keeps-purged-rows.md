# A spare keeps purged rows

**Who found it.** The tester of the recorded histories (a model).

**How it showed.** After `PURGE REBUILD`, a secret stayed in the checkpoints of a worker that had become a spare.

**Cause.** Old files were deleted only by the next save.

**Fix.** A spare deletes its checkpoints once the replicas do without them. [The design](../erasing-purged-values.md) has the details.

**Test.** `purged_values_leave_the_files_of_a_spare` in `crates/cluster/src/tests/failover/erasure.rs`.
