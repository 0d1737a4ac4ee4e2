# `FOR UPDATE` of a view vouched for an expired row

**Found by** the reviewer (a model).

**How it showed.** An `UPDATE` stored a count of 3 from a view, at a stamp at which the table had 2 rows.

**Cause.** The search for rows began only at tables that the query named.

**Fix.** A view counts as reading all of its tables, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_row_counts_whether_it_is_returned_hides_another_or_is_behind_views` in `testing/engine/tests/writes/expiry.rs`.
