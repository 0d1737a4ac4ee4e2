# A cast failed for an excluded row if a later join rejected a left join's padding

**Found by** the tester of SQL and transactions (a model).

**How it showed.** Two views failed on a reply that an inner join left out.

**Cause.** Lowering made an inner join of the left join and moved it first, while the search for partners took its place as fixed.

**Fix.** The search treats such a join as the inner join that it will be.

**Test.** `a_join_guards_the_key_of_an_outer_join_whose_padding_is_rejected` in `testing/engine/tests/writes/values.rs`.
