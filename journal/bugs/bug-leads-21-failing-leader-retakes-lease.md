# A leader whose compaction failed took every next lease

**How it showed.** The leading sequencer could not reach two of five stores. It went through over twenty leases, and no snapshot was published.

**Cause.** A compaction that fails gives up its lease, but only the leader wrote the tick that took the next.

**Fix.** A sequencer leaves an expired lease alone for a second for each of its failures since the last snapshot, up to five. A standby that sees such
a lease writes a tick to take it.

**Test.** `a_leader_that_cannot_read_or_write_blobs_leaves_compaction_to_another_sequencer` in `crates/log/src/tests/compaction_leases.rs`.

**Cost.** A lone sequencer retries a failed compaction up to 5 s later than before. The lead moves with the lease.
