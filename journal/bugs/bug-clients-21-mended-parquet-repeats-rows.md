# A mended Parquet file repeated its first rows

**Found by** the tester of the clients (a model).

**How it showed.** After row 25,001 of 30,000 was mended, the table had 50,000 rows.

**Cause.** The file's name was a hash of an Arrow encoding, with the whole dictionary and the writer's types.

**Fix.** A file is [known by its values](../knowing-a-file.md).

**Test.** `whatever_is_done_to_a_file_each_row_is_loaded_once_or_the_load_says_why_not` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
