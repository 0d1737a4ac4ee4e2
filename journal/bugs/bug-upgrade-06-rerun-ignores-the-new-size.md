# A command that was run again ignored the new size

**How it showed.** `reshard` or `upgrade` was interrupted, and run again with more threads and memory. It went on with the first pool, and reported success.

**Cause.** A pool counted as the one that was asked for if it had the right shards.

**Fix.** It must also match each of `--nodes`, `--worker-machines`, `--processes-per-replica`, `--threads` and `--memory` that is given. That holds for
the serving pool too, since the first run may have got as far as the swap.

**Test.** `a_command_that_is_run_again_with_another_size_begins_a_new_pool` in `testing/program/cluster/reshaping.rs`.

**Cost.** To abandon a change, the flags for the new workers' size must be left out, or a pool of that size replaces the old one.
