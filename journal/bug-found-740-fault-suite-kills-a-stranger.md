# The fault suite could kill another process that had been given a dead node's id

**This was a flaw of the fault suite.**

**How it showed.** On f5f2a291, `a_cluster_keeps_its_promises` failed once with `worker-1 died by itself around backlog`. The worker's log ended with
the forming of its replica, without an error or a panic. The kernel's log had no segmentation fault and no kill for lack of memory. The run's folder was not kept.

**Cause.** The suite knew a node only by its process's id, and often signals a node that is dead already: `kill` sends its signal twice, a storm may pick a node twice,
and the end of a run kills every node. By then the system may have given that id to another process or thread, and a signal to a thread's id ends its whole process.
The suite's tests run side by side, so one could kill a node of another. One run of them sent over 50 such signals to ids that were free, and took 300 to 500 new ids a second.
The machine that failed had 32,768 ids. A new PID namespace has four million, so runs inside one never use an id twice, and could not show the flaw.

That this ended that worker is inferred, since a `SIGKILL` leaves no trace. [found-741](bug-found-741-node-that-is-being-reaped.md) would give the same message, but is far less likely.

**Fix.** The suite knows a process by its id and its start time, as the launcher always has. No limit, timing, workload or seed has changed, and a node that dies unasked is still a violation.

**Test.** `a_process_that_has_the_id_of_a_dead_node_is_left_alone` in `testing/faults/src/system/process.rs`.

**Cost.** None.
