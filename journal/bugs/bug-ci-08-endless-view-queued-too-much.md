# An endless view once had 18 MiB queued (open)

**Found by** CI.

**How it showed.** `an_endless_view_queues_little_and_delays_no_other` said "18874368 bytes are queued with 1 x 1 workers", on a busy machine. With 32 copies at once it failed 4 runs of 96, with up to 23 MiB.

**Cause.** A trace showed that the operator's queue passes 12 MiB in 56 runs of 64, and that its sort buffer has no part in it. The rest was read and not proved: an operator that cannot begin until it has a whole part lets its writer ignore the queue's limit, so the queue gains whatever one turn makes.

**Fix.** None was tried. A turn could end once it has sent a queue's worth.

**Test.** That test.
