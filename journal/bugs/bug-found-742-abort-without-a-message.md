# A node could abort without saying why

**How it showed.** It was found by reading, in the search for the cause of [found-740](bug-found-740-fault-suite-kills-a-stranger.md). The test below then showed a process that aborted and printed nothing.

**Cause.** `spawn_critical` aborts the process when its thread unwinds, and relied on the panic hook to print the reason. A failure to read spilled state unwinds without calling that hook.
So a disk that failed under such a thread, as while a checkpoint read spilled messages, ended the node with nothing in its log.

That is unlikely to have ended the worker of found-740, whose disk no fault had harmed. A node also exits without a message on `SIGTERM` and `SIGINT`, as it is meant to.

**Fix.** The thread prints the reason before it aborts. The process ends in the same cases as before.

**Test.** `a_critical_thread_says_why_it_ends_the_process` in `crates/cluster/src/threads.rs`.

**Cost.** None.

**Review.** The change was read, and the process still aborts if the message cannot be written. The test passed in all of 300 runs, 30 at a time on one core.
