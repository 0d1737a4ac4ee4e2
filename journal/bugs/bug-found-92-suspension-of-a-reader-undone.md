# An administrator's suspension was undone when another view resumed by itself

**How it showed.** A view was suspended because its node kept dying, and so was one that read it. An administrator ran `SUSPEND` on the
second, which succeeded. Both were running again 15 s later.

**Cause.** `SUSPEND` did nothing to a view that was suspended only because it reads another. An administrator's earlier suspension was
lost likewise if the view read two such views, and one of them resumed first.

**Fix.** An administrator's suspension replaces one that is inherited, and the automatic resumption keeps it.

**Test.** `a_view_that_was_suspended_for_kills_from_outside_resumes_by_itself_unless_an_administrator_objects` in
`testing/program/api/suspension.rs`.

**Cost.** None.
