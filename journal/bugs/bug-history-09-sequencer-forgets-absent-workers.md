# A new sequencer did not keep the log for workers that were away

**Found by** the tester of recorded histories (a model).

**How it showed.** Their checkpoints became useless, and a subscriber got `history_gone`.

**Cause.** Pins are kept in the sequencers' memory. A pin also lasted only 30 s if its replica had no twin that the sequencer still knew of.

**Fix.** A sequencer trims nothing until every shard has reported, or for eleven minutes. The last replica of a shard keeps its pin for as long. That was ten minutes, which left no time for the restart.

**Test.** `the_log_is_kept_for_ten_minutes_for_a_shard_that_has_no_replica` in `crates/log/src/flow_control/admission.rs`.
