# Cheap views were suspended for a hot key that they did not name

**How it showed.** A third view that differed only in a literal made all three pair up, or list, the rows of a hub that none of them named.

**Cause.** That of [views-03](bug-views-03-suspended-for-other-rows.md).

**Fix.** That of views-03.

**Test.** `work_without_a_bound_is_done_only_for_the_rows_of_a_view` in `testing/crates/plan/plans/isolation.rs`.

**Cost.** See views-03.
