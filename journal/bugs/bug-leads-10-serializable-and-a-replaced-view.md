# A serializable transaction ignored the replacement of a view

**How it showed.** A transaction read a price from a plain view, the view was replaced, and the old price was committed.

**Cause.** The commit checked the tables that were read, and not the views through which they were read.

**Fix.** The binder reports the names that a statement mentions. For a read that is locked, their definitions must be in force at
the stamp, as [sql-08](bug-sql-08-insert-under-a-former-definition.md) describes. That includes a view that reads no table.

**Test.** `a_serializable_transaction_rests_on_the_views_that_it_read` in `testing/engine/tests/writes/isolation.rs`.

**Cost.** None.
