# A file that was first loaded with `--again` was loaded once more

**Found by** the tester of the clients (a model).

**How it showed.** The next plain load of its folder repeated it.

**Cause.** A plain load asked only about names without a label.

**Fix.** A plain load sees the records of every label.

**Test.** `a_rotated_file_is_not_loaded_again_and_its_successor_is` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
