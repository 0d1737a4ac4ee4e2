# A Parquet file that 0.1.0 had loaded was loaded again

**Found by** the tester who followed up leads (a model).

**How it showed.** It had been loaded with `--ignore-extra-columns`.

**Cause.** That release hashed only the table's columns, and this name was tried only for files that cannot be read whole.

**Fix.** Every name that a release may have given is looked up in the list of the table's loads.

**Test.** `a_file_that_was_known_by_some_of_its_columns_is_never_loaded_twice` in `testing/program/api/files.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
