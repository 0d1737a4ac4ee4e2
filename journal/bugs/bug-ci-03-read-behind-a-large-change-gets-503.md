# A read that followed a large change got 503 from a healthy server (also K80)

**Found by** CI.

**How it showed.** A run of CI failed `a_page_of_wide_rows_is_sorted_through_the_disk_and_has_a_limit_in_bytes` with "this node hears from no workers that have caught up with the log". Two tests of `openings` failed beside it, and their messages were cut off. All three read straight after they have written tens of megabytes. K98 records an earlier failure of the first, and K80 the same error after a transaction of 900,000 rows.

**Cause.** A read gave up once no replica had been within 3 s of the log for 5 s. That rule is meant for workers that are gone, but it also caught those that one large tick or a slow disk had delayed. What delayed them in that run is not proved. Another test was writing gigabytes to the same disk. Slow syncs, slow writes and a single core did not repeat the error, though syncs of 1.5 s failed one of the other two: its idle subscriber passed the limit of 30 s.

**Fix.** A read waits for a replica that is connected, is in touch with the log, and was caught up within the last minute. The cost is that a read of hung workers fails after 65 s instead of 8. Apart from that, the programs `api` and `writes` now keep their data in memory if the machine has room, so that one test cannot hold up the syncs of thirty others. The programs that inject faults of disks stay on disk.

**Test.** The two tests of `crates/cluster/src/tests/failover/slow_reads.rs`.
