# Two clusters that began at once deleted each other's files

**How it showed.** Two new clusters with one name and one bucket were started together. Both took input, and two minutes later one could not start again.
This broke the fix of [commit-03](bug-commit-03-trial-restore.md).

**Cause.** A log has no file that another would notice until its first segment or snapshot. The same holds for all the time that a restore takes.

**Fix.** Before a log in a bucket gets its second tick, a sequencer puts the first in the folder `owners` and lists that folder. It stops if another log's is there.
No row can have been acknowledged by then.

**Test.** `a_log_takes_no_rows_if_another_began_in_its_bucket_a_moment_before` in `crates/log/src/tests/foreign_and_swept_blobs.rs`.

**Cost.** A new cluster's bucket has one more small object. If each of two clusters finds the other's, both are refused.
