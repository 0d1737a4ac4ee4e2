# A key of `ROLLUP` was found where it was not written

**Found by** the tester who began from other systems' public reports (a model).

**How it showed.** Under `ROLLUP (a, a LIKE b)`, the output `a NOT LIKE b` was null in subtotals.

**Cause.** Keys were sought in bound expressions, in which the binder spells one form by way of another.

**Fix.** Under grouping sets each expression that the query writes has a mark until the keys have been found, and a key matches only a marked one.

**Test.** `a_key_of_grouping_sets_is_read_only_where_it_is_written` in `testing/engine/tests/writes/values.rs`.
