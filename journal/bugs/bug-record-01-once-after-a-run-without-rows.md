# A script with `once` ran again if its first run changed nothing

**Found by** the tester of the fixes (a model).

**How it showed.** After a restart, a repeated `DELETE` removed rows that had not existed at its first run.

**Cause.** Only a transaction that had something to commit recorded its identity in the log. So did no run that failed.

**Fix.** A script that may change anything uses up its identity before its first statement. One that only defines things still goes on after 2 s without an answer from the log, since it may be what ends an overload.

**Test.** `a_script_with_an_identity_that_has_committed_nothing_is_not_run_again` in `testing/program/api/restart.rs`.
