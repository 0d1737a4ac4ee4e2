# Releases did not check the invariants of key tables (K87, K88, K89)

**Found by** the reviewer of the key table (a model).

**How it showed.** They were suspected from reading, and no run showed them.

**Cause.** K87 needs a node with unique keys to add and retract one row at one time. A keyed table and a top 1 revise each key in one batch of a step, and the case that we built, of a key that changes twice among 70,000 others while its partner changes, gives the right answer. K88 cannot occur: only unique formats become key tables, and their stored order is the key alone, so without a key no column stands in for the rank in runs either. Of K89, `AsArranged` is no longer claimed for keyed tables or a top 1.

**Fix.** Releases now check arithmetic for overflow in our own crates, that a retraction names the row that its key table holds, and that rows taken for sorted are. A breach fails the views of that operator.

**Test.** `a_join_of_unique_keys_is_right_if_a_key_changes_twice_in_a_wide_tick_and_its_partner_changes_too`, `a_retraction_of_another_row_under_a_key_is_refused` and `rows_that_are_not_sorted_are_not_taken_for_sorted`.
