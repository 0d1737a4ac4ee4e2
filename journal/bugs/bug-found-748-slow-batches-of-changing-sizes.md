# Slow batches that change their size when they are resent keep stopping each other

**How it showed.** Under `--memory 256MiB`, two scanners each sent 100,000 rows with a slow default, and sent one row fewer after each 429. They were refused in turn every 10 s, and neither was applied.
Nothing is lost. A client that resends the same batch is not affected.

**Cause.** The fix of [found-625](bug-found-625-slow-batches-keep-stopping-each-other.md) recognises a resent input by its token and its size.

**Why it stayed open.** No fix was built. Recognising it by its token alone would make that token's ordinary batches wait too.

**Cost.** None, since nothing was changed.

**The fix in 0.4.0.** (K52) A resend is recognised by its token and a size within a factor of two. The test is `a_preempted_input_that_is_resent_waits_its_turn_but_other_inputs_of_its_token_do_not`.
