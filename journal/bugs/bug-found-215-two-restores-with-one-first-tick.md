# Two restores of one backup could both claim one bucket

**How it showed.** Two logs were restored from one backup into one bucket at the same time by their clocks, and both went on. This broke the fix of
[found-157](bug-found-157-two-logs-begin-in-one-bucket.md).

**Cause.** A log's mark is its first tick, and that of a restored log depended only on the backup and the time. That is the backup's own time if the clock is behind it.

**Fix.** A restore gives the first tick a random author.

**Test.** `only_one_of_two_logs_that_are_restored_into_one_bucket_at_the_same_time_goes_on` in `crates/log/src/tests/backups.rs`.

**Cost.** None.

**Review.** Two clusters with one name and one bucket were restored from one backup at once, with their clocks an hour behind it. That was done twice, and a restore was also raced against a new cluster. Each time one went on and the other was refused. In one race both had written their marks, and the marks differed.
