# A view that got its name back lost its last minute

**How it showed.** [The check of the promises](../checking-the-promises.md) renamed a view and renamed it back. `as_of` and `after` then got 410
for times at which the name had been that very view's.

**Cause.** The fix of [http-01](bug-http-01-resume-after-a-swap.md) counted every renaming as a takeover of the new name.

**Fix.** A position in the log remembers which view gave up a name, until another materialized view takes it (`crates/log/src/view_names.rs`).
A view that returns to such a name has the history under it that it had before.

**Test.** `a_view_that_gets_its_name_back_keeps_its_past_unless_another_has_had_the_name` in `testing/program/api/views.rs`.

**Cost.** `Position.view_names`, which no release has written yet, has the new field `vacated`.
