# A command waited for workers that other machines had removed

**How it showed.** On a machine without workers, an interrupted `upgrade` that was run again printed `waiting for worker-N` for ever. The others
waited for it to restart its nodes, and the cluster stayed on both releases.

**Cause.** The command asked the workers that its own file called serving. The other machines do not wait for one that has no new workers, so they
had swapped the pools and removed those. A command that was merely late or slow met the same state.

**Fix.** `reshard` and `upgrade` first make the edits that lead from their file to the log's layout: the swap, the swap and its undoing, or for a
command that is late, the new pool and the swap. If there are no such edits they fail, and say which file to copy. They keep comparing the file with
the log while they run, and begin again if it falls behind, which is safe since they may be interrupted at any moment.

**Test.** `a_command_finishes_a_change_that_other_machines_have_made_without_it` in `testing/program/cluster/reshaping.rs`.

**Cost.** A running command asks the witnesses for the layout once a second.
