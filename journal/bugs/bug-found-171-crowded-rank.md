# Keys that were chosen to collide still stopped every table

**How it showed.** A scanner sent 500,000 rows whose `bytea` keys had one hash. Other tables got 429 and 503, and the
rows took two minutes to send instead of three seconds.

**Cause.** After the fix of [access-15](bug-access-15-colliding-keys.md), a lookup still read all the stored rows of a
rank. A table halves a lookup that would read too much, down to single keys, and each of those read the whole rank.

**Fix.** If the rows of a rank weigh more than 1,024 narrow ones, each key is sought among them by binary search.

**Test.** `a_lookup_reads_only_its_own_keys_among_those_that_were_chosen_to_collide` in
`crates/dataflow/src/arrangement/tests.rs`.

**Cost.** A lookup by a key that is not one word adds up the weights of its hits, and an honest key with that many rows
costs two searches in each run. This was not measured.
