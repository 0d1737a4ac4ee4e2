# A made-up cursor made each read hold the whole view

**How it showed.** Forty reads of one row took over 1.4 GiB under `--memory 1GiB`, and `DROP TOKEN` waited for over a minute.

**Cause.** A cursor may ask for a million tied rows to be counted off. A page kept them all in memory and copied them for each
chunk, under the permits that an administrator's SQL needs too.

**Fix.** A page that needs more than 12,000 rows sorts them through the disk, and counts them off as a stream. The passes of
limited roles over a view have their own permits, of which a token has two.

**Test.** `pages_count_off_more_tied_rows_than_they_hold_in_memory` in `testing/program/api/lookups.rs` checks the answers, and
the fault `hostile-tokens` sends the cursor.

**Cost.** A token has two reads at a time that no index serves, at each gateway.
