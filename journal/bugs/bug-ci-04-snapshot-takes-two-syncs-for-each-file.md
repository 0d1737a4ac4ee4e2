# On a disk with slow syncs, a backup waits for minutes

**Found by** CI.

**How it showed.** `a_backup_of_one_process_is_restored_into_a_cluster_amid_failures` (seed 21) waited 120 s for a backup, while several builds shared its disk and cores. K99 records a backup that did not end either.

**Cause.** Compaction writes one table after another, and each file takes two syncs. The kept folder shows files of a kilobyte written 2 to 3 s apart, and snapshots of 20 and 44 files that took 45 and 52 s. A backup needs a snapshot that is later than its request, and asks anew after 40 s.

**Fix.** A backup that asks again keeps its first time, so it waits for two snapshots at most, where it could wait for ever. Writing small tables together is speed work, and was left.

**Test.** `a_backup_that_asks_again_waits_for_no_later_snapshot`.
