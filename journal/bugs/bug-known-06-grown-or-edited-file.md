# A file that had grown or been edited was loaded twice (K18)

**Found by** a reading of the manual (a model).

**How it showed.** One row was appended to a file of two, and the table had five.

**Cause.** The name was a hash of the whole first batch.

**Fix.** A file is [known by its values](../knowing-a-file.md). Rows that 0.2.0 misread stay as they are, since the engine does not know which file a row came from.

**Test.** `whatever_is_done_to_a_file_each_row_is_loaded_once_or_the_load_says_why_not` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
