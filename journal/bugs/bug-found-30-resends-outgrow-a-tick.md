# A flood of resends made a tick that etcd would refuse

**How it showed.** With 36,000 resends at once, the sequencer proposed a tick of 1.7 MB. etcd refuses a
request of over 1.5 MiB, so a cluster's log would have stood still for as long as producers resent.

**Cause.** A tick lists every batch that it passes over, and duplicates use none of the budget for admission. Connector
records and the names of segments were not limited either.

**Fix.** A tick has 1 MiB of room. A segment is admitted only if the room that is left would do for passing over all its
batches and for its connector records, and a writer puts no more in a segment than half a tick has room for. Offsets
that alone exceed a tick are refused.

**Test.** `a_flood_of_resends_is_spread_over_ticks_that_etcd_accepts`, in `crates/log/src/tests/resends.rs`.

**Cost.** A segment holds at most 3,276 batches, and a tick answers about 6,000 resends.

**Review.** In a cluster, 16,000 producers with names of 100 bytes all resent a batch while both sequencers were paused for over a minute, and this was done twice. Every resend got its first stamp, no row was doubled, and etcd refused nothing. That is more than two ticks' worth, but it is fewer than the 36,000 of the test, and the ticks' sizes were not measured.
