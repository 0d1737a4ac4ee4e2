# The minute of history was not counted if it came as small changes

**How it showed.** Under `--memory 1GiB`, 2 MB of upserts a second on a table of 100 kB, under eight views, took the process to 2,700 MiB.

**Cause.** Only a change of over a 4,096th of the budget was kept in runs, which spill. Smaller ones stayed in memory for 68 s.

**Fix.** Twice a second, a feed adds up its updates of 2 KiB and more. Beyond a sixteenth of the budget, it turns the oldest into runs, which are
spilled, sent and saved like those of large updates. Gateways do the same with their copies. Smaller updates are not worth a block of the disk,
and have [a limit of their own](bug-found-140-history-of-tiny-changes.md).

**Test.** `a_history_of_many_small_changes_goes_to_disk_and_is_right_at_every_time` in `crates/cluster/src/feed/large_tests.rs`.

**Cost.** An update that spills is sorted, written to disk and saved in a checkpoint a second time. A subscriber that resumes reads it from disk.
