# A batch that had been stopped waited without limit behind another token's

**How it showed.** Under `--memory 256MiB`, one token's slow batch was stopped by another's, which would have taken hours. The first token then sent two ordinary batches of the same size
to a table without defaults, and a third of another size. None had an answer after 100 s. Before the fix of [found-625](bug-found-625-slow-batches-keep-stopping-each-other.md), all were applied after 10 s.
No release had this bug.

**Cause.** An input that had been stopped never stopped another again, and neither did one of the same token and size. Two of them held both of their token's permits to decode.

**Fix.** Such an input stops no other for only 20 s from the time when it was stopped (`crates/gateway/src/decoding.rs`). If it is stopped again after that time has passed, the time doubles.
So one of two slow batches still gets a turn that is long enough. The three batches above are now applied within 20 s.

**Test.** `a_preempted_input_waits_for_a_limited_time_which_doubles_once_it_has_passed`, beside the code.

**Cost.** Slow batches may be refused several times before one is applied. Three tokens' batches of about 15 s each were refused five times in all, and were all applied after 95 s.

**Review.** The code was read for deadlock. Only `preempt` holds both locks, and nothing takes them in the other order. The unit tests passed 500 times in a row.
Under 256 MiB, one token then kept resending a slow batch that had stopped another's. The stopped token's three ordinary batches, two of them of the stopped size, were applied after 20 s, and three more after 9 s.
One that was sent again was recognised as a duplicate, and the table had exactly the rows that were acknowledged. The doubling of the time was not tried with live batches.
