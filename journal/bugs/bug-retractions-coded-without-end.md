# The retractions of a coded slab were merged without end

**How it showed.** When most rows of one coded slab were retracted early, the merge thread rewrote their retractions over and over, until the slab was about to expire. Nothing is sealed while a merge is in progress, so new rows stayed in the spine. Answers were right. It was found by reading, and no release had it.

**Cause.** A run of retractions is large, has costly keys and shares them with other slabs, so it seemed worth coding. But retractions are never coded. The merge made an equal run, which had not been examined yet.

**Fix.** Only the keys beyond a run's number of retractions count as costly (`crates/state/src/slab/coder.rs`). To remember the merge's output as examined would not do, since listing a run makes another object of it.

**Test.** `the_retractions_of_a_coded_slab_are_not_merged_again_and_again`, in `crates/state/src/arrangement/tests/slabs.rs`.
