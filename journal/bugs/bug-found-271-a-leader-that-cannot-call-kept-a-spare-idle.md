# A worker that could be called but could not call kept a healthy one idle

**How it showed.** In the logs of a run of `cut-amid-starts`, a shard had one working replica for as long as the fault lasted, although a healthy worker was idle.

**Cause.** The ill worker heard from nobody, so it formed a replica, which was stuck. A stuck replica ends when its leader sees that another is well, and this leader saw no other.
The healthy workers could still ask for its status, so they counted two replicas and formed no more.

**Fix.** A worker that decides whether to form a replica does not count one that is stuck while another is well. If the stuck one recovers, one of the three ends as surplus.

**Test.** `a_spare_replaces_a_stuck_replica_that_does_not_end_but_only_beside_one_that_is_well` in `crates/cluster/src/placement/membership_tests.rs`.

**Cost.** A spare begins 5 s sooner than it did, so it does needless work if the stuck replica recovers in that time.

**The run itself failed for another reason.** Seed 24 on two shards, on commit e45dea68, ended with "waited 120 s for reading every view from every gateway". The machine's load was 300 to 800 on 32 cores.
The record shows no stall: the log made about seven ticks a second, and no answer was a server's error. That step makes 80 reads in turn, and its client hangs up after 0.7 s at first. Queries took 0.5 to 2.4 s,
where they take about 50 ms on an idle machine, so two thirds of the time went to attempts that the client cancelled. A more patient client would have tolerated a slower engine, so the test has been left as it was.

**Review.** One shard had three workers. Two of them in turn were kept from making any call while all three were restarted, the ill one first. Each time the two healthy workers both ran replicas and saved checkpoints, and every read was right. The ill worker could not reach the log either, and was not seen to hold a stuck replica, so the new rule may not have been needed.
