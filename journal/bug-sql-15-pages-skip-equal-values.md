# Pages lost rows whose values were equal but written differently

**How it showed.** When a page ended on 2.5, the rows with 2.50 were on no page, and likewise with `1 day` and `24 hours`. Later
terms of `order` did not decide between such values, and a `jsonb` column put 10 before 9.

**Cause.** Pages are sorted by stored bytes. The cursor's condition was meant to compare those too, but the planner gave its columns
their own types back, under which 2.50 is neither the same as 2.5 nor after it.

**Fix.** The condition relabels each column, so that it compares bytes. A term of `order` whose bytes do not sort as SQL says gets
the sort key that `ORDER BY` uses, and the cursor holds that key.

**Test.** `pages_are_in_the_order_of_sql_and_lose_no_value_that_equals_another` in `testing/program/api/lookups.rs`.

**Cost.** No index serves an `order` that needs such a key. A `numeric` or an `interval` needs none as the last term.
