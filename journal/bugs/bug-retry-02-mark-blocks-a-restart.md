# A named producer could not start again at a batch that had failed

**Found by** the tester of the fixes (a model).

**How it showed.** One gateway refused connections, and the other answered 404. Once the table existed, the restarted program got `sequence_conflict` for that batch at every start.

**Cause.** The fix of [clients-14](bug-clients-14-refusal-was-not-final.md) used up the sequence after any failed attempt, to make the refusal final.

**Fix.** A producer that was given its name leaves the sequence free, and reports the outcome as unknown. A refused connection has sent nothing, and so leaves no doubt.

**Test.** `a_named_producer_can_start_again_at_a_batch_that_failed` in `testing/program/drivers/outcomes.py`, and the scripted answers in `producer.mjs` beside it.
