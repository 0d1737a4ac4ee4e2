# A join on an array test ignored its key

**Found by** the tester of the planner (a model).

**How it showed.** Two tables of 20,000 rows stored over 20 million, and the view never answered.

**Cause.** The links between arrays were found by their elements alone.

**Fix.** The links have the keys of the join too. The same view stores 400,000 rows.

**Test.** `a_join_on_an_arrays_elements_keeps_its_key` in `testing/engine/tests/pairs.rs`.
