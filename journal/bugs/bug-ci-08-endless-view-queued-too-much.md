# An endless view once had 18 MiB queued

**Found by** CI.

**How it showed.** `an_endless_view_queues_little_and_delays_no_other` said "18874368 bytes are queued with 1 x 1 workers", on a busy machine. With 32 copies at once it failed 4 runs of 96, with up to 23 MiB.

**Cause.** An operator that cannot begin until it has a whole part welcomes changes of that time however full its queue is, which keeps backpressure from deadlocking. That demand stood until the operator's next turn, so the queue gained all that the writer made in a turn of 2 ms. A trace of 48 runs, twelve at a time on four cores, showed 8,868 turns that added over 2 MiB to a queue whose limit is 1 MiB, the largest 17.6 MiB. In every one the operator had been waiting for a part. The test failed when the once-a-second statistics caught such a peak, which none of those 48 runs did.

**Fix.** A demand lapses once a queue's worth has been sent under it. The changes wake the reader, which states its demand again in the same sweep, so the writer never waits for good. Ending the writer's turn would not have done: the scheduler may give it the rest of the slice before the reader runs.

With the fix the same trace showed no such turn in 48 runs, and the test passed 300 runs of 300 under that load. A reader that needs a whole large time now gets at most a queue's worth in each sweep. That cost was not measured.

**Test.** `a_reader_that_waits_for_more_of_a_time_is_sent_a_queue_at_a_time_until_it_has_it_all`, whose turns never end by the clock. Without the fix it says "one turn sent 6400000 bytes".
