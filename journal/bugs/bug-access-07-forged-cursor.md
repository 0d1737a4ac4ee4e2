# A made-up cursor made each read hold the whole view

**How it showed.** Forty reads of one row took over 1.4 GiB under `--memory 1GiB`, and `DROP TOKEN` waited for over a minute.

**Cause.** A cursor may ask for a million tied rows to be counted off. A page kept them all in memory and copied them for each
chunk, under the permits that an administrator's SQL needs too.

**Fix.** A page that needs more than 12,000 rows sorts them through the disk, and counts them off as a stream. The passes of
limited roles over a view have their own permits, of which a token has two.

**Test.** `pages_count_off_more_tied_rows_than_they_hold_in_memory` in `testing/program/api/lookups.rs` checks the answers, and
the fault `hostile-tokens` sends the cursor.

**Cost.** A token has two reads at a time that no index serves, at each gateway.

**The fix was later broken with wide rows.** It counted rows and not bytes, and still copied the rows that it held for each chunk. Four pages of a view of 2,000 rows
of 19 kB took over 20 s, and a page could hold 10,000 rows of any size. Rows are now copied only when half of them can be dropped, and go through the disk beyond 16 MiB.
A page of several rows that takes over 64 MiB is refused, which is the cost. The test is `a_page_of_wide_rows_is_sorted_through_the_disk_and_has_a_limit_in_bytes`
in `testing/program/api/intruders.rs`.

**Review.** A dashboard paged through 2,500 rows of 20 kB, with ties and equal rows, in three orders and with pages on both sides of 16 MiB. It got each row once, and the server took 233 MiB of 512.
A scanner, a dashboard and a stranger were refused pages of what they have no grant for.
