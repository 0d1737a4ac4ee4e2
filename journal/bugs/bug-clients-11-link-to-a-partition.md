# A link to a partition was loaded again, with nulls

**Found by** the tester of the clients (a model).

**How it showed.** `latest` led to `day=2027-01-08`.

**Cause.** Partitions were read only from the path as it was given.

**Fix.** They are read from the real path too, and a file that links lead to in several ways is listed once.

**Test.** `a_rotated_file_is_not_loaded_again_and_its_successor_is` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
