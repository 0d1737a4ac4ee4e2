# A subscription to two views ended if one took long to be built again

**How it showed.** One of two views took two minutes to be built again after its table's retention was altered. A subscription to both ended with `history_gone`.

**Cause.** While the subscription waited for the new view, the other view's history moved on past the subscription's position.

**Fix.** The subscription pins its views' histories before it waits (`FeedSubscription::hand_over`). A pin has limits, so it also holds each view's content at its
position. If the changes are gone all the same, it sends the difference of contents as one change, as it does for the view that was replaced.

**Test.** `a_subscription_keeps_its_other_views_however_long_a_replacement_takes` in `crates/cluster/src/feed/tests.rs`.

**Cost.** While a subscription waits, the gateway keeps an earlier content of each of its views.
