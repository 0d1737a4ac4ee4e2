# A command waited for workers that other machines had removed

**How it showed.** On a machine without workers, an interrupted `upgrade` that was run again printed `waiting for worker-N` for ever. The others
waited for it to restart its nodes, and the cluster stayed on both releases.

**Cause.** The command asked the workers that its own file called serving. The other machines do not wait for one that has no new workers, so they
had swapped the pools and removed those. A command that was merely late or slow met the same state.

**Fix.** If the log is ahead of their file, `reshard` and `upgrade` first take the pools from the configuration of a node that has the log's layout. If no
node tells one, they try swapping the pools. If the result is not the log's layout they fail, and say which file to copy. They keep comparing the file
with the log while they run, and begin again if it falls behind, which is safe since they may be interrupted at any moment.

Repeating the others' edits would not do. The log does not say how large the new workers are, and the others may have been run again with another size.

**Test.** `a_command_finishes_a_change_that_other_machines_have_made_without_it` in `testing/program/cluster/reshaping.rs`.

**Cost.** A running command asks the witnesses for the layout once a second. The health protocol has a new request.
