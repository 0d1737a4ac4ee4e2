# `deltaflow load` doubled rows when it was run again

**How it showed.** A load that had stopped loaded its first rows again if the table had gained a constraint or a column
meanwhile, or if another token was used.

**Cause.** The producer's name was made from the table's id, from those columns of a Parquet file that the table had,
and from the token's name.

**Fix.** The name is made from the table's origin, which only `DROP` and `TRUNCATE` change, and from all of the file's
columns. If a batch conflicts, the command asks whether it was loaded with fewer columns or other options. The log
compares the batches of a load with the receipts of other tokens that have loaded the same file. It passes over a batch
whose receipt shows the same content, and refuses one whose receipt has gone.

**Test.** `a_load_carries_on_after_a_constraint_or_a_column_is_added_and_starts_again_after_truncate`, in
`testing/program/api/commands.rs`, and `only_the_producers_of_a_load_share_their_sequences_between_owners`, in
`crates/log/src/tests/resends.rs`.

**Cost.** `GET /v1/catalog` states each table's `origin`. A Parquet file of which release 0.1.0 ignored some columns
counts as another file.
