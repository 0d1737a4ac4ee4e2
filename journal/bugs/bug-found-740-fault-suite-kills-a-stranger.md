# The fault suite could kill another process that had been given a dead node's id

**This was a flaw of the fault suite.**

**How it showed.** On f5f2a291, `a_cluster_keeps_its_promises` failed once with `worker-1 died by itself around backlog`. The worker's log ended with
the forming of its replica, without an error or a panic. The kernel's log had no segmentation fault and no kill for lack of memory. The run's folder was not kept.

**Cause.** The suite knew a node only by its process's id, and often signals a node that is dead already: `kill` sends its signal twice, a storm may pick a node twice,
and the end of a run kills every node. By then the system may have given that id to another process or thread, and a signal to a thread's id ends its whole process.
The suite's tests run side by side, so one could kill a node of another. One run of them sent over 50 such signals to ids that were free, and took 300 to 500 new ids a second.
The machine that failed had 32,768 ids. A new PID namespace has four million, so runs inside one never use an id twice, and could not show the flaw.

Whether this ended that worker is not known, since a `SIGKILL` leaves no trace. [found-741](bug-found-741-node-that-is-being-reaped.md) gives the same message, and so could
[found-742](bug-found-742-abort-without-a-message.md).

**Fix.** The suite knows a process by its id and its start time, as the launcher always has. No limit, timing, workload or seed has changed, and a node that dies unasked is still a violation.

**Test.** `a_process_that_has_the_id_of_a_dead_node_is_left_alone` in `testing/faults/src/system/process.rs`.

**Cost.** None.

**Review.** Three clusters ran side by side under `storm` and `kill-all`, with 1,200 process ids, for about three minutes. That was done once with a slow reaper of orphans and once with a prompt one.
The old suite reported one store that `died by itself` each time, in 195 faults in all. The new suite reported nothing with the same seeds, in 188 faults.
A trial with 900 ids proved nothing, because the nodes ran out of ids for their threads.

So the flaw is real, but two facts speak against it as the cause of the first failure. The worker that died was the very node that `backlog` kills, which this flaw would make a coincidence and found-741 would not.
The failure also came only about a minute after the tests began, and at the measured rate the ids had barely had time to come round.

The other tests that CI runs were read for the same flaw, and none was changed. They signal their own children, or a process that they have just seen alive, or they go by the launcher's start time.
The scripts of known issues have a PID namespace each. No test was found to wait for an orphan to be reaped. Two remote cases remain. `System::launch` waits for a node's id to change, so it waits longer if the new process gets the old id.
A PostgreSQL that a test has killed would refuse to start if another test's PostgreSQL took its id in that moment.
