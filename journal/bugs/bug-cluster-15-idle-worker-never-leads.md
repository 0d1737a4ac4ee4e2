# A worker that could not call its peers kept replicas from forming

**How it showed.** One worker could be called, but could call no other. No replica of two processes formed, although four healthy workers were idle. After a `PURGE`, no view answered.

**Cause.** Only the first idle worker may form a replica, and the others waited for it for ever.

**Fix.** A worker whose turn it has been for 25 polls, or 5 s, is passed over: the others neither wait for it nor invite it (`crates/cluster/src/placement/slot_assignment.rs`).
It counts again once it is seen to lead a replica, or when no replica can be formed without it.

**Test.** `an_idle_worker_that_lets_its_turn_pass_is_passed_over` in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** None. If the worker was only slow, a surplus replica may form, and ends as any other does.
