# Two tests of expiry got `57P03` on a starved machine

**Found by** CI.

**How it showed.** `statements_see_the_retention_that_their_transaction_has_set` and `a_view_of_the_clock_is_true_at_the_stamp` failed within 3 s of each other, while the host took a quarter of the cores' time and the program ran three times slower than usual.

**Cause.** Not proved, since the tests printed only the code. A replica that fell 8 s behind gives that code, as in [ci-03](bug-ci-03-read-behind-a-large-change-gets-503.md), and so does a sync of 5 s.

**Fix.** The changes for ci-03 cover both. The tests now print each error's message.

**Test.** The same tests.

The first test failed once more on an overloaded machine, with "this node has lost touch with the log". That cause is not found yet.
