# On a disk with slow syncs, a backup waits for minutes (open)

**Found by** CI.

**How it showed.** `a_backup_of_one_process_is_restored_into_a_cluster_amid_failures` (seed 21) waited 120 s for a backup, while several builds shared its disk and cores. K99 records a backup that did not end either.

**Cause.** Compaction writes one table after another, and each file takes two syncs. The kept folder shows files of a kilobyte written 2 to 3 s apart, and snapshots of 20 and 44 files that took 45 and 52 s. A backup needs a snapshot that is later than its request, and asks anew after 40 s.

**Fix.** None yet. Small tables could be written together, and a backup that asks again could keep its first time.

**Test.** That run of the fault suite, on such a disk.
