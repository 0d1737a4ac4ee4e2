# One flipped bit in an etcd member kept the cluster from starting

**Found by** the tester of the disks (a model).

**How it showed.** Witnesses waited for ticks that had never been, and nothing named the member.

**Cause.** Both witnesses and sequencers believed a head that had no tick behind it.

**Fix.** A witness that has heard both peers does not wait for a tick that etcd cannot supply. A sequencer overwrites a head or a tick that is unsound, once the witnesses say that the index is free. That is no worse than etcd forgetting. A member whose head differs from both others' fails its checks, and `cluster up` restarts it. Asking a second member was not enough, since a member that rejoins may copy the damage.

**Test.** `the_log_goes_on_whatever_has_become_of_the_head_in_etcd` in the target `quorum`, `only_a_member_that_both_others_contradict_is_at_odds` in `crates/quorum/src/etcd/tests.rs`, and `testing/simulation/src/mishaps.rs`.
