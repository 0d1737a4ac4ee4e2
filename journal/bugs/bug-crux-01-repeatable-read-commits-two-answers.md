# A repeatable read committed two states of one table

**Found by** a tester of the fixes (a model). The fix of kin-07 had caused it.

**How it showed.** A report made a scratch table in a savepoint, read, rolled back to the savepoint and committed a total that never existed.

**Cause.** A transaction with changes reads the present, and leaves the check to its commit. After the rollback it looked like one that had only read, whose commit checks nothing.

**Fix.** The read set remembers such a read.

**Test.** `a_repeatable_read_is_checked_only_if_it_has_rolled_back_a_read_of_the_present` in `testing/engine/tests/writes/savepoints.rs`, which fails without the fix. The original script says OK.
