# A forked producer got receipts for batches that were not stored

**Found by** the tester of the clients (a model).

**How it showed.** A worker that replaced a long-lived one got a receipt for each of 20 batches, and none was stored. So did a producer that was started again with its name and no sequence.

**Cause.** A fork copied the name and the sequence. The libraries then took `already_applied`, which says only that a sequence is used, for an acknowledgement.

**Fix.** Each process has a numbering of its own. A producer that was given its name refuses to send after a fork, since a new name would repeat a resent batch. `already_applied` becomes a receipt only if the library made up the name and has itself resent this batch. Otherwise it is raised, as in doubt.

**Test.** `forked_producers_do_not_pass_for_each_other` in `testing/program/drivers/outcomes.py`, and the scripted answers in `producer.py` and `producer.mjs` beside it.

**Not built.** The engine compares content for 64 batches or a minute. To do so for a producer's whole week it would need a digest for each batch, which for 39,000 senders of one batch a second is 94 GB at four bytes each. A digest of a whole range cannot judge one batch. So beyond that window the outcome is reported as unknown.
