# A file with other line ends repeated its rows

**Found by** the tester who followed up leads (a model).

**How it showed.** An editor turned CRLF into LF while a row was mended.

**Cause.** The name was a hash of bytes.

**Fix.** A file is [known by its values](../knowing-a-file.md).

**Test.** `whatever_is_done_to_a_file_each_row_is_loaded_once_or_the_load_says_why_not` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
