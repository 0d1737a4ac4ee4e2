# On a single-threaded runtime, every sync of the log stopped the whole engine

**How it showed.** One run of CI, on a disk that was slow that day, failed `a_lookup_at_the_very_time_of_an_alteration_sees_the_altered_table`,
`a_page_of_wide_rows_is_sorted_through_the_disk_and_has_a_limit_in_bytes` and `once_stores_have_gained_zones_each_zone_has_every_blob`. Their messages were not kept, so the cause is inferred.

**Cause.** `offload` took any single-threaded runtime for the simulation's, and ran blocking work in place. But some 330 tests of the API and of the stores run real servers on such a runtime.
Once a tick's two syncs took longer than the 50 ms between ticks, that thread did nothing else, and every other task was polled about once a tick. The program itself never has such a runtime.

**Fix.** Work runs in place only on a thread that says that it is simulated, and in the log's own unit tests. No test's limits, timing or workload changed.

**Test.** A preloaded library made each sync slow. Each figure is one run.

| test | a sync takes | before | after |
| --- | --- | --- | --- |
| the lookup | 150 ms | status 503, after 96 s | passed in 54 s |
| the page | 150 ms | unfinished after 150 s | passed in 7 s |
| the zones | 300 ms | passed in 83 s | passed in 29 s |

The third did not fail in 240 runs on two crowded cores either, so its failure has not been reproduced. `blocking_work_leaves_a_single_threaded_runtime_free`, in
`crates/log/src/tasks.rs`, fails without the fix.
