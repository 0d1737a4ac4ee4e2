# A test left its subscription unread until the view's history had gone

**This was a flaw of a test.**

**How it showed.** On a busy machine, `a_new_view_that_keeps_too_much_of_the_log_before_it_has_any_content_is_suspended` failed once with `history_gone`.

**Cause.** The test's subscriber read nothing while the test waited for another view to be suspended. A view keeps a minute of history, which is 12 s by that test's fast clock.
If the wait took longer, the engine rightly ended the subscription.

**Fix.** The subscriber goes on checking its view during the wait (`check_during` in `crates/cluster/src/tests/mod.rs`). The other tests with that clock were read, and none leaves a subscription unread for long and then uses it.

**Test.** With a wait that was made 25 s longer by hand, the old form failed in the same way, and the new one passed.

**Cost.** None.
