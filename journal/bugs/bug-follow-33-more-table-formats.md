# Folders of DuckLake and Databricks were loaded with their removed rows

**Found by** the tester who followed up leads (a model).

**How it showed.** A table of 1,000 rows gave 2,000.

**Cause.** Their names were not among those of table formats.

**Fix.** They are refused, as are Paimon's and Hive's transactional tables. Those two were added from memory of their layouts, and not tried on real folders.

**Test.** `a_table_that_has_a_log_of_its_files_is_refused` in `testing/program/api/files.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
