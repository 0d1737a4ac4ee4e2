# One machine's old disk lost acknowledged batches

**How it showed.** One machine lagged, a second returned with an old disk, and the third started late. Twenty acknowledged
batches vanished. When the third returned, two histories were spliced, and every gateway, sequencer and worker panicked.

**Cause.** A restarted witness let etcd stand in for one peer, though the etcd member on its own disk had forgotten the same
ticks. It also appended a peer's ticks without checking that they followed from its own.

**Fix.** A restarted witness waits for both peers, and says for which. `node --declare-lost` and `--lost` end the wait. Until
it has caught up, it copies a peer's last tick only after it has seen the other peer's, and of two rivals it takes the one
that etcd has forgotten, since only that one can have stood. A witness's place falls vacant only once both others hold every
tick. Each tick holds the hash of the one before, and the id of its log. A witness whose peers both hold another history
stops, and until it has compared its own, it trims nothing and its store deletes nothing. A `--refound` that is left in a
service file is now harmless too.

**Test.** `a_witness_and_a_member_that_forget_together_cannot_shorten_the_log`,
`a_witness_that_has_forgotten_a_tick_does_not_side_with_its_rival` and `a_witness_with_another_history_stops_and_keeps_it` in
`testing/crates/quorum/quorum/ticks.rs`; `simulate --hosts`; and the fault `forgetful-machine`.

**Cost.** Availability: if one witness is down and another restarts, as after a power cut that one machine does not survive,
the cluster waits for the missing one or for an operator. It used to resume by itself. One failure alone costs nothing more.
Format: from cluster version 2, a stored tick is about 60 bytes longer. A cluster of version 1 waits in the same way, but has
no chain.
