# A view that was suspended and resumed was reported as dropped

**How it showed.** In [a check of the promises](../checking-the-promises.md), a subscription to eleven views ended with `undefined_table`, "the view has been dropped".
One of them had been suspended and resumed within a second, while the gateway was out of touch with workers.

**Cause.** A suspension ends a view's feed and discards its history. The view is resumed under a new id, so the old feed was then retired, which changed its reason to "dropped".
A subscription that had been waiting for another of its views saw only that. It tried to go on with the new view, could not read the old content, and ended with that error.
This order of events explains the record, but the run has not been repeated.

**Fix.** A feed that a suspension has ended keeps that reason when it is retired, so the subscription ends with `view_suspended`.

**Test.** `a_subscription_that_waits_for_another_view_learns_of_a_suspension_even_after_the_view_is_resumed` in `crates/cluster/src/feed/tests.rs`.

**Cost.** None.
