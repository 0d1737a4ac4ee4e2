# A gateway that reached no sequencer was ready

**How it showed.** A gateway that was cut off from both sequencers took no batch. `/readyz` succeeded and the node had caught up, so it kept its clients, and a rolling restart stopped the gateway that worked.

**Cause.** The check only read the log.

**Fix.** The check also writes an empty batch, and waits up to 3 s for its stamp (`Writer::check_input` in `crates/log/src/writer/mod.rs`). A batch that the log holds back for the views' sake counts as taken,
or an overload would take every gateway out of service. Checks share one such trial, whose outcome stands for a second (`crates/gateway/src/readiness.rs`).

**Test.** `a_gateway_that_takes_no_input_is_not_ready_and_is_used_only_while_no_other_is` in `testing/program/api/readiness.rs`, and
`input_counts_as_taken_while_it_is_held_back_but_not_while_it_cannot_be_stored_or_stamped` in `crates/log/src/tests/admission.rs`.

**Cost.** A check takes a tick longer, and up to 3 s longer when it fails. A gateway that is being checked writes up to one empty segment a second.
