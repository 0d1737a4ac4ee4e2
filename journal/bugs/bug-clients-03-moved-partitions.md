# A moved folder was loaded twice

**Found by** the tester of the clients (a model).

**How it showed.** A folder such as `export_date=...`, which filled no column, was renamed.

**Cause.** The name took in every `name=value` of the path.

**Fix.** A file is [known by its values](../knowing-a-file.md).

**Test.** `whatever_is_done_to_a_file_each_row_is_loaded_once_or_the_load_says_why_not` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
