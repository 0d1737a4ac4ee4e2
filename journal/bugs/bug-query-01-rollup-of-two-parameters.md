# Grouping sets were refused for keys that differed only in a parameter

**Found by** the tester of the fixes (a model).

**How it showed.** `GROUP BY ROLLUP (1, 2)` of `date_trunc($1, at)` and `date_trunc($2, at)` was refused as one expression in two keys. 0.3.0 answered it.

**Cause.** While a statement is described, its parameters are all nulls, so the new check took the keys for equal.

**Fix.** The check waits for the values. It also allows equal keys that are in every set, since those cannot be told apart.

**Test.** `keys_of_grouping_sets_may_differ_only_in_their_parameters_or_be_in_every_set` in `testing/engine/tests/writes/values.rs`.
