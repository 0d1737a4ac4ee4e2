# An endless view once had 18 MiB queued (open)

**Found by** CI.

**How it showed.** `an_endless_view_queues_little_and_delays_no_other` said "18874368 bytes are queued with 1 x 1 workers", on a busy machine.

**Cause.** Not proved.

**Fix.** None.

**Test.** That test.
