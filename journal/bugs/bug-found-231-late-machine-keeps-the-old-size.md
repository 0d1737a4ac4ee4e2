# A machine on which a command was run again late kept workers of the old size

**How it showed.** `reshard` was interrupted on three machines, and run again with more threads and memory, on one of them 12 s late. Every command succeeded and every file had the new size,
but that machine's workers still ran at the old one.

**Cause.** The pool that [upgrade-06](bug-upgrade-06-rerun-ignores-the-new-size.md) begins has the names and addresses of the one that it replaces. The other machines took the late one's workers for their own pool's,
and swapped the pools. The late command then copied their configuration, and found nothing left to do.

**Fix.** Before it swaps the pools, a command asks each new worker for its configuration, and waits while one does not match the flags (`promote_standby` in `crates/launcher/src/local/reshaping.rs`).

**Test.** `a_pool_does_not_take_over_while_another_machine_runs_its_workers_at_an_earlier_size` in `testing/program/cluster/reshaping.rs`.

**Cost.** Commands that are given different sizes on different machines wait for each other, and say so.

**Review.** On three machines, `reshard` was killed and run again with more memory, with each machine in turn 15 s late, while a client wrote and read. Once a waiting command was killed and run again too. No worker of the first size survived, every file had the new size, and no answer was wrong.
