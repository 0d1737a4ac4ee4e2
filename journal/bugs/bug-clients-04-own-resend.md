# `load` took its own resend for an earlier load

**Found by** the tester of the clients (a model).

**How it showed.** After a lost answer it said that nothing was loaded, and advised `--again`.

**Cause.** Every duplicate receipt counted as the work of an earlier run.

**Fix.** Earlier runs are known from the file's record. A duplicate that answers a resend counts as this run's.

**Test.** `a_load_whose_answer_is_lost_counts_the_rows_as_its_own` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
