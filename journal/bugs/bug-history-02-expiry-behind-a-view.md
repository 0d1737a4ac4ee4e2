# A transaction relied on an expired row through a view

**Found by** the tester of histories (a model).

**How it showed.** A hold was read from a materialized view, expired, and was shipped and renewed.

**Cause.** The search for rows did not look behind views.

**Fix.** A view counts as reading all of its tables, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_row_counts_whether_it_is_returned_hides_another_or_is_behind_views` in `testing/engine/tests/writes/expiry.rs`.
