# Pages lost rows whose values were equal but written differently

**How it showed.** When a page ended on 2.5, the rows with 2.50 were on no page, and likewise with `1 day` and `24 hours`. Later
terms of `order` did not decide between such values, and a `jsonb` column put 10 before 9.

**Cause.** Pages are sorted by stored bytes. The cursor's condition was meant to compare those too, but the planner gave its columns
their own types back, under which 2.50 is neither the same as 2.5 nor after it.

**Fix.** The condition compares bytes. A term of `order` whose bytes do not sort as SQL says gets the sort key that `ORDER BY`
uses. An index has the stored order, so a lookup reads on past the rows that the two orders may rank otherwise.

A first fix gave up the index for such an order, so a role without `LOGIN` was refused a read that it used to get ([found-51](bug-found-51-page-lost-its-index.md)).

**Test.** `pages_are_in_the_order_of_sql_and_lose_no_value_that_equals_another` and
`pages_are_in_the_order_of_sql_however_equal_values_are_written` in `testing/program/api/lookups.rs`.

**Cost.** Such a lookup reads at least 64 rows more than its page. An index serves an order by `jsonb` only where few rows are left.
