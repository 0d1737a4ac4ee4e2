# A batch that was reported as refused was applied later

**Found by** the tester of the clients (a model).

**How it showed.** A copy that waited at a paused gateway was applied after the table had gained the column for which the other copy was refused.

**Cause.** A refusal leaves the sequence free, and the libraries took it for the outcome of all attempts.

**Fix.** After an unanswered attempt, each library uses the sequence up with a mark before it reports a refusal. If the earlier copy came first, it returns that copy's receipt. If the mark is refused too, the failure stays in doubt. A mark now needs no table, and the right either to insert or to delete. `deltaflow load` needs none, since its next run uses the same sequence.

**Test.** `a_refused_batch_is_never_applied_later` and `a_copy_that_is_applied_after_a_refusal_gives_its_receipt` in `testing/program/drivers/outcomes.py`; `producer.mjs`; and `testing/program/cluster/hedging.rs` for Rust.
