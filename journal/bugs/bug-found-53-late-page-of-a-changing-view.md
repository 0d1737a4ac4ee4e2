# Paging through a changing view got 410 after a minute

**How it showed.** A client paged through a view that was ordered by a `numeric`, while the view's rows changed. After a minute the next page got 410.
This was caused by the first fix of [access-14](bug-access-14-pages-skip-unchanged-rows.md), and is in no release.

**Cause.** Such a view sorts by a hidden column, which a cursor did not hold. Once an earlier row had changed, that fix read each page at the time of the page before, and a view keeps only a minute of history.

**Fix.** A cursor holds hidden values too, encrypted, so it keeps its place and each page is read at the latest time (`crates/gateway/src/page/cursor.rs`). The same change fixed [found-52](bug-found-52-stale-page-of-a-changing-view.md).

**Test.** `pages_keep_their_place_in_an_order_by_hidden_or_long_values` in `testing/program/api/lookups.rs`. It deletes a row of the first page and one of the second, so a page that was read at the earlier time would differ.

**Cost.** That of found-52.
