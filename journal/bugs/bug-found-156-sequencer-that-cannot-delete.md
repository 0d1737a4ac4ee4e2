# A sequencer that could not delete kept the compaction lease

**How it showed.** The bucket refused the deletions of the leading sequencer alone. Snapshots went on, but no segment or file was ever deleted.
This is a sibling of [log-09](bug-log-09-sequencer-without-bucket-keeps-lease.md).

**Cause.** A sweep that failed was only logged, and left to the same sequencer's next sweep.

**Fix.** After three sweeps in a row have failed, the sequencer gives up the lease.

**Test.** `a_leader_that_cannot_delete_blobs_leaves_compaction_to_another_sequencer` in `crates/log/src/tests/compaction_leases.rs`.

**Cost.** If no sequencer can delete, compaction pauses for a few seconds after every third snapshot.
