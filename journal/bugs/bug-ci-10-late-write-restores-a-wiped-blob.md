# A late write put back a blob that a test had wiped from every store

**Found by** the fixer of the dataflow (a model), who ran the tests again and again on six cores.

**How it showed.** In `no_store_has_caught_up_while_the_log_needs_a_blob_that_none_of_them_lists`, a repair that should have been refused succeeded, in 9 runs of 174.

**Cause.** The test was wrong. In all nine the blob really was on the store's disk again. A write returns once two stores have the blob, and the third goes on in a task, which tries again 100 ms after its link breaks. The test wiped the stores while that task lived, and the task holds the only other copy.

**Fix.** The test's writer has a runtime and links of its own, which end before the stores are wiped. The assertions are the same.

**Test.** That test then passed 300 runs of 300 under the same load.
