# One slow worker paused the ad-hoc queries of all roles

**How it showed.** In a cluster of two shards, one worker ran a fifth of the time, and three clients sent queries that took 0.1 s. After a minute, every query waited for 15 s. A dead worker costs nothing, so this broke promise 8.

**Cause.** The fix of [found-250](bug-found-250-slow-ad-hoc-queries-in-turn.md) caused it. Each query was answered and withdrawn before the slow replica had computed it, so that replica abandoned its checkpoints.
It then wrote a pause to the log, although its shard's other replica was saving a checkpoint every 5 s.

**Fix.** Each replica tells the others whether it has saved a whole checkpoint within the last minute. While another has, a replica pauses nothing (`needs_checkpoint` in `crates/cluster/src/replica/checkpoints.rs`).
It still may for its first checkpoint, or a restart or an upgrade might never end. With a worker that ran a tenth of the time and saved nothing for 150 s, no query then took over 0.7 s.

**Test.** `a_replica_pauses_no_queries_while_the_other_replica_of_its_shard_saves_checkpoints` in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** Such a replica goes without checkpoints for as long as it is slow and the queries go on, as it did in 0.1.0. The log and the other shards keep what its last one needs for as long as when its disk is full.
A response between workers has a new field, which 0.1.0 passes over.

**Review.** A second reader found no fault by reading. A replica's word rests only on a checkpoint that it has itself saved within the last minute, so two that both stop saving rely on each other for 90 s at most.
The rule for trimming the log is unchanged. The test passed 21 times out of 21, three at a time on two cores of a busy machine.
It was later run with one worker of each of two shards running a tenth of the time, under three clients' queries for 140 s. All of about 1,800 answers were right, and none took over 0.6 s. The slow workers still saved a checkpoint now and then.
