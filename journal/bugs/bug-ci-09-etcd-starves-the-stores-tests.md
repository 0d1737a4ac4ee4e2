# Tests of the stores took a store for dead while etcd members started beside them

**Found by** the fixer of the dataflow (a model), who ran the tests again and again on six cores. It is probably K95, whose message was not kept.

**How it showed.** `once_stores_have_gained_zones_each_zone_has_every_blob` or `blobs_that_their_new_stores_lack_can_be_read_and_outlast_a_lost_disk` failed in 3 runs of 8, while writing its first 60 blobs: "the peer has gone silent", or "a store was lost meanwhile".

**Cause.** The twenty tests of the ticks were in the same program, and each starts three etcd members. Samples showed up to 96 of etcd's threads waiting for those cores. A store that says nothing for 750 ms is taken for dead, and the write is refused as unavailable, which is right. Without those tests beside them, the two never failed in 194 runs.

**Fix.** The tests of the ticks are a program of their own, `ticks`, and programs run one at a time. No test's limits, timing or workload changed.

**Test.** `quorum` then passed 300 runs of 300, two at a time on the same six cores.
