# Paging stopped after a million equal rows

**How it showed.** A view had 1,030,000 copies of one row. After 1,010,000 of them, the server's own cursor got 400.

**Cause.** A cursor counts the copies of a row that have been listed, and a count of over a million was taken for a forgery. That limit dated from
when a page held those rows in memory.

**Fix.** The limit is gone, and the count has 64 bits. Since [access-07](bug-access-07-forged-cursor.md), a page that counts off more than 12,000 rows
sorts the view through the disk and streams it, so a larger count costs no more, whether it is made up or not.

**Test.** `pages_go_on_after_a_million_equal_rows` in `testing/program/api/lookups.rs`.

**Cost.** None.
