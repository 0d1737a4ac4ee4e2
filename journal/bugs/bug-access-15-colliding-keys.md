# Keys that were chosen to collide stopped every table

**How it showed.** One batch of 100,000 rows whose keys had one hash stopped all reads and writes for 30 s. Many small batches
stopped compaction and backups, also after a restart.

**Cause.** The hash of a row has no secret, because files and routing depend on it. Grouping and the cache of sums probed linearly
by that hash, and compaction scanned all the changes with a row's hash. A lookup in an arrangement read all the rows of a rank
once for each key that had the rank. All four took quadratic time.

**Fix.** Hash tables in memory use `Chunk::seeded_hashes`, which is seeded at random in each process. Compaction sorts equal
hashes by key, and bisects them. A lookup reads each rank once, however many of its keys share it.

**Test.** `keys_that_were_chosen_to_collide_are_grouped_and_found_without_comparing_all_pairs` in
`crates/dataflow/src/arrangement/tests.rs`, and `keys_that_were_chosen_to_collide_are_removed_without_comparing_all_pairs` in
`crates/log/src/compaction/net.rs`.

**Cost.** No format changes. A lookup of a colliding key still read the stored rows of its rank, which was
[a bug too](bug-found-171-crowded-rank.md).
