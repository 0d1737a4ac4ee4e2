# `WHERE` no longer guarded an outer join's condition

**Found by** the tester of the fixes (a model).

**How it showed.** `routes r LEFT JOIN vans v ON v.route = r.id AND r.parcels / v.capacity < 3 WHERE v.status = 'active'` failed for a retired van of capacity 0.
A `FULL JOIN` beneath a filter that could fail did likewise. 0.3.0 answered both.

**Cause.** Lowering simplifies an outer join whose padded rows a condition rejects. Carrying errors came first, and hid that: it made the condition read the join's error, or moved it above another join.

**Fix.** In a query whose errors travel, such joins are simplified beforehand (`crates/plan/src/lower/carried/padding.rs`). That costs it two more passes of planning, which were not timed.

**Test.** `a_condition_that_rejects_padded_rows_guards_an_outer_join` in `testing/engine/tests/writes/excluded_rows.rs`.
