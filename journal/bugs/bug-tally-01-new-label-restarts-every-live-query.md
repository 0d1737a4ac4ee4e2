# A new label of any enum restarted every live query

**Found by** a tester (a model).

**How it showed.** Resuming a query of integers got 410.

**Cause.** The catalog did not look at which queries use the type.

**Fix.** It drops only those that name the enum or have a value of it.

**Test.** `a_new_label_restarts_only_the_queries_that_use_its_enum` in `testing/program/api/live.rs`.
