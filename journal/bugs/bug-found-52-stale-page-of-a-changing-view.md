# With `max_staleness`, the second page of a changing view got 410

**How it showed.** A view that was ordered by a `numeric` changed between two pages. If they were read with `max_staleness`, the second got 410 at once.
This was caused by the first fix of [access-14](bug-access-14-pages-skip-unchanged-rows.md), and is in no release.

**Cause.** Such a view sorts by a hidden column, which a cursor did not hold, so a change to an earlier row lost the cursor's place. That fix then read the view again at the time of the page before.
It did not do so for a read with `max_staleness`.

**Fix.** A cursor holds hidden values too, encrypted, so it keeps its place and no page is read at an earlier time (`crates/gateway/src/page/cursor.rs`). The same change fixed [found-53](bug-found-53-late-page-of-a-changing-view.md).

**Test.** `pages_keep_their_place_in_an_order_by_hidden_or_long_values` in `testing/program/api/lookups.rs`. It does not set `max_staleness`, but it requires each later page to be of the view as it is after the change.

**Cost.** An encrypted cursor has about 400 characters. Release 0.1.0 refuses it, and it gets 410 once the server's token has changed.
