# A subquery that could fail no longer guarded a join's key

**Found by** the tester of the fixes (a model).

**How it showed.** A view with `carrier IN (subquery)` failed on a cast for rows that this excluded, if the subquery had a cast of its own. 0.3.0 answered.

**Cause.** To let the subquery's errors travel, its semi join became a left join and a filter. The later pass that guards keys did not see a partner in that.

**Fix.** It becomes an inner join, since the subquery's side is unique on its keys.

**Test.** `a_subquery_that_could_fail_still_guards_a_key` in `testing/engine/tests/writes/excluded_rows.rs`.
