# A sequencer that the bucket refused kept the compaction lease

**How it showed.** The bucket answered 403 to the leading sequencer alone. No snapshot was published, and no backup could be made, until that node was
killed.

**Cause.** Compaction retried its reads for ever, and the leader renewed its lease whether or not compaction advanced.

**Fix.** Compaction fails once a read has been retried for 10 s. Its sequencer gives up the lease, and [leaves the next to
another](bug-leads-21-failing-leader-retakes-lease.md).

**Test.** `a_leader_that_cannot_read_or_write_blobs_leaves_compaction_to_another_sequencer` in `crates/log/src/tests/compaction_leases.rs`.

**Cost.** An outage of the stores of over 10 s discards the snapshot that is being written.
