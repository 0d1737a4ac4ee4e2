# A client of `views=*` was sent a view's changes without its content

**How it showed.** A view was created, resumed or granted while a client of `*` was connected. The client later resumed from its last complete time,
and got status 200 and that view's changes. Its copy of the view had rows with -1 copies.

**Cause.** A client resumes with nothing but a time, and is taken to have every view that it could read at that time. A connected subscription
went on declaring times without the views that had appeared since it opened.

**Fix.** A subscription to `*` ends with `history_gone` before it declares a time at which a further view has begun (`crates/gateway/src/follow/new_views.rs`).
Resuming `*` from any time that it did declare gets 410, since the new view has no history there. A grant that commits while a subscription is being resumed is now noticed too.

Two other fixes were ruled out. Adding the view to the connected subscription would change what `*` means, and would let its backfill hold the others back.
Refusing only the later resumption is not possible, since that request is the same as that of a client which has the view.

**Test.** `a_subscriber_to_all_views_is_told_no_time_at_which_it_lacks_one` in `testing/program/api/views.rs`, and
`a_roles_subscription_to_all_views_ends_only_for_a_new_view_that_it_may_read` in `testing/program/api/roles.rs`.

**Cost.** Each new view makes the connected clients of `*` start again, or resume by name. They stay connected while it is backfilled in slices.
