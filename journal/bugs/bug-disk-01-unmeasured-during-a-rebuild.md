# A rebuild took a process over its budget while its old state was being freed

**Found by** the fixer of full disks (a model), and then by CI.

**How it showed.** `freed-disk-2` passed 384 MiB under a budget of 256 in about one run of twenty, just after `PURGE REBUILD`, and 320 MiB in about one of five. It also failed in CI, whose output was not kept.

**Cause.** One thread measured the process and tidied the scratch files. A trace showed it away for 240 to 440 ms just after the old state had been dropped. Its last look had found a nearly empty process, so the allocator kept all freed memory and pages had their largest share. The replay meanwhile took the process from 40 to 320 MiB.

**A wrong guess.** From the code alone we had blamed the eight batches that `load_tables` keeps in flight, and the full disk. The trace had no refused write, and that function had not run. Sixteen starts from the log's tables, with 40 MiB to 4 GB free, peaked at 247 MiB.

**Fix.** Measuring has a thread of its own, which never touches the disk. In 24 traced runs the longest gap between looks was 149 ms, and the peak was 223 MiB. It costs one more thread that mostly sleeps.

**Test.** `the_process_is_measured_while_the_disk_is_busy`, which fails without the fix, and the tests named `filling-disk`.
