# `sealed` came from a table that a view no longer read

**How it showed.** After `CREATE OR REPLACE` moved a view to a table with no `lateness`, its subscription went on declaring `sealed`, and windows behind it changed. After a move to a shorter lateness, `sealed` stayed hours old.

**Cause.** A watermark only ever gained tables.

**Fix.** At a hand-over, `Watermark::set_views` replaces the tables by those of the new views. The existing check then ends the subscription if `sealed` would fall or become null.

**Test.** `sealed_comes_only_from_the_tables_that_a_replaced_view_still_reads` in `testing/program/api/views.rs`.

**Cost.** None.
