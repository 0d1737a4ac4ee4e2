# `--null` after a stop left the marker as text

**Found by** the tester of the clients (a model).

**How it showed.** The first 20,000 rows had `NA`, and the others null.

**Cause.** A batch that matched without the option counted as the same.

**Fix.** The option changes the digest of the values if it matters, and the load is then refused.

**Test.** `an_option_that_changes_the_rows_that_are_loaded_is_refused` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
