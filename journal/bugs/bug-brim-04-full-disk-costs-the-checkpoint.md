# A full disk cost the only checkpoint

**Who found it.** A tester of the fixes (a model).

**How it showed.** Under steady upserts, another program took all room as it was freed. After a restart no view answered until room was freed.

**Cause.** The checkpoint was deleted if state had shrunk by 16 MiB. When a few keys are updated often, an ordinary merge shrinks it by more, which is why two earlier fixes failed. After a restart, any state counted as shrunk.

**Fix.** It is deleted only if a statement has dropped arrangements that take over 16 MiB of it, or once saves have failed for two minutes. By then the log of a single shard need not reach back to it.

**Cost.** On a full disk, expiry and `DELETE` free a checkpoint's room up to two minutes later.

**What remains.** A start still waits if the rows since the checkpoint have no room. Of two runs with the fix, both kept the checkpoint, and one waited for that reason: the other program had taken the scratch files' room during the restart.
With several shards the log is kept for ten minutes, so a checkpoint that is given up after two might still have been of use.

**Test.** `a_full_disk_costs_a_part_that_a_restart_could_use_only_if_state_was_dropped`, which fails without the condition.
