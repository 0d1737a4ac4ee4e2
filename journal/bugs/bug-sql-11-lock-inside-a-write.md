# `FOR UPDATE` inside a write was ignored

**How it showed.** `INSERT INTO child SELECT ... FROM parent FOR SHARE` committed although the parent had been deleted.

**Cause.** The binder noticed the lock, but a bound write had no place for it.

**Fix.** A bound write says whether any of its queries locks, and then all the tables that it reads join the read set.

**Test.** `a_lock_inside_a_write_is_honoured` in `testing/engine/tests/writes/isolation.rs`.

**Cost.** None.
