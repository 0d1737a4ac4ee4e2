# A source that was dropped just after its first snapshot left its slot behind

**Found by** CI.

**How it showed.** A test waited three minutes for a slot to go after `DROP SOURCE`. It had passed in the run before.

**Cause.** This was read, and not reproduced. Gateways look at the catalog every 200 ms, and release the slots of a source as they last saw it. If the source named its slots and was dropped between two looks, they knew of none.

**Fix.** The node that names a source's slots remembers that until the source is dropped.

**Test.** `a_restored_source_leaves_the_slot_of_the_original_alone` in `testing/program/cluster/postgres/changes.rs`, which is unchanged. It meets the race only by chance.
