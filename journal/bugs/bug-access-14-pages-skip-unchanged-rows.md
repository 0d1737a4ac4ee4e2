# Pages skipped or repeated rows that had not changed

**How it showed.** A view was ordered by a column that it did not select, or by values of over 2 KiB. If a row of an earlier page
was deleted or added, an unchanged row was on no page or on two.

**Cause.** A cursor holds neither hidden nor long values. It counts off the rows that tie in the values that it does hold, and the
count was trusted whatever had become of those rows.

**Fix.** A cursor holds hidden values too, encrypted under a key that comes from the server's token and belongs to one order of one
view. In place of long values it holds the shortest prefix that lies between two pages. Only if the two rows share their first 2 KiB does
it count rows, and it then has a digest of them, so that a change gives 410 and not a wrong page.

A first fix read the view again at the time of the page before. A view that is ordered by a `numeric` sorts by a hidden column, so paging
through one that changed got 410 after a minute ([found-53](bug-found-53-late-page-of-a-changing-view.md)), or at once with `max_staleness` ([found-52](bug-found-52-stale-page-of-a-changing-view.md)).

**Test.** `pages_list_an_unchanged_row_once_although_a_cursor_cannot_hold_its_sort_column`,
`pages_keep_their_place_in_an_order_by_hidden_or_long_values` and `a_cursor_shows_no_hidden_value_and_is_gone_if_its_place_is_lost`
in `testing/program/api/lookups.rs`.

**Cost.** An encrypted cursor has about 400 characters. Release 0.1.0 refuses it, and it gets 410 once the server's token has changed.
Gateways that have neither that token nor an administrator's do not accept each other's.
