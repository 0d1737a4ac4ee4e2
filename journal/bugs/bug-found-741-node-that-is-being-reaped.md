# The launcher could take a dead node for a running one

**How it showed.** It was found by reading, in the search for the cause of [found-740](bug-found-740-fault-suite-kills-a-stranger.md). `cluster up` or `cluster start` would not start
the node, and would then fail because the node had exited. A second run would succeed.

**Cause.** The launcher took a process to have exited if it was a zombie with exactly one thread. If the process is reaped while `/proc/PID/stat` is being read, the kernel reports
no threads. A program that read that file in a loop saw this for 822 of 5,000 processes, which puts the window at a microsecond or two.
Where orphans are reaped only every few seconds, that moment can fall within a restart.

**Fix.** A process with no threads has exited too.

**Test.** `a_process_that_is_being_reaped_has_exited` in `crates/launcher/src/process.rs`, whose input is a line that the kernel gave.

**Cost.** None.

**Review.** A preloaded library gave `cluster up` a count of no threads for a killed worker, once, at the read that decides what to start. With the old launcher the fault suite then reported
`worker-1 died by itself around kill`, with a log that ended at the forming of the replica, just as in the failure under found-740. With the fix the same run had no violation. The kernel's own race was not provoked in a cluster.

The suite gives that message whenever `cluster up` fails before it has started a killed node, and only `launcher.log` tells the cases apart. The command's other steps before that point were read.
They fail only if the machine does, as with a full disk or no process ids, or if the cluster's network must be rebuilt, of which the kernel's log had no sign.
