# Two partial checkpoints at one tick could mix their workers' states

**How it showed.** It was found by reading, and then shown by the test below. No running server has shown it. A build that restored views without one worker's state, as this could have, gave wrong answers.

**Cause.** It came with the fix of [memory-15](bug-memory-15-slow-view-delays-every-restart.md). The workers' answers to a partial checkpoint are recognized by its tick. If one timed out and no tick came for five seconds more,
the next was begun at the same tick, perhaps with more views. A worker's late answer to the first could then pass for its answer to the second, and would lack the state of those views.

**Fix.** A second partial checkpoint at one tick is given up.

**Test.** `a_late_answer_to_one_partial_checkpoint_is_not_taken_for_an_answer_to_the_next` in `crates/cluster/src/replica/process.rs`.

**Cost.** After one has timed out, the next waits for a new tick.

**Review.** A second reader found that the first could still go unnoticed, if it timed out at the moment at which the driver began it. The next one is now given up in that case too, and the test covers it.
A third reader found no fault in that. The driver takes requests in order, so a checkpoint of an unknown tick is no later than the next, which is given up.

**Review.** A cluster had a view that lagged. Its sequencers were paused four times, so that no tick came. In three of those, one dataflow thread of each worker was frozen for 11 to 16 s, which outlasts a partial checkpoint's timeout.
None was saved in those three pauses, and one for each worker in the fourth. Both workers were then killed each time. All eight restarts restored views from a partial checkpoint, and all 16 answers were right.
No build without the fix was run, and the logs do not say whether a late answer met a second checkpoint.
