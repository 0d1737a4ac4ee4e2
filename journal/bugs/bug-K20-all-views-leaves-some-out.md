# `views=*` left out suspended views in silence

**Found by** the review of the known issues (a model).

**How it showed.** Nothing told the subscriber, and `SUBSCRIBE *` failed instead.

**Cause.** The two protocols chose the views separately.

**Fix.** Both leave them out and name them, in the first `complete` line or in a notice. A new kind of line would have broken the libraries of earlier releases. Each page of a read already states its time.

**Test.** `a_subscription_to_all_views_says_which_it_leaves_out` in `testing/program/api/positions.rs`.
