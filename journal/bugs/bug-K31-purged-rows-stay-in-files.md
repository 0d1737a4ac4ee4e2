# Purged rows stay in files

**Who found it.** The manual listed it.

**How it showed.** A search found them in workers' checkpoints, and in copies from before an outage.

**Cause.** Files were freed only where that saved room, and retracted rows waited for a merge.

**Fix.** Dead bytes are punched out, dependent state is merged, and copies get each purge. [The design](../erasing-purged-values.md) has the details.

**Test.** `purged_values_leave_the_checkpoints_which_can_still_be_loaded` in `crates/cluster/src/tests/failover/erasure.rs`, and `a_purge_reaches_the_copy_from_before_an_outage_which_keeps_its_other_rows` in `crates/log/src/tests/local.rs`.

`erasing_takes_rows_and_their_keys_out_of_coded_slabs` in `crates/state/src/arrangement/tests/slabs.rs` covers coded slabs.

**What remains.** Earlier backups and a sink's expired windows are beyond the engine's reach: it no longer knows which rows a window came from.
