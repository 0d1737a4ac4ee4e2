# A large view never began while other definitions changed

**How it showed.** A client created 50 tokens a second. A new view over 150,000 rows could not be read until it stopped.

**Cause.** A slice was proposed only from a status that was as new as the catalog's version, and was committed only under that version.
With a definition at every tick, no status was ever new enough.

**Fix.** A slice, or the end of a backfill, now names the views that it is for and the build of its pool (`Edit::WhileRunning`). The log admits it under any later version
in which those views still run and that build still holds. A view keeps its nodes' inputs alive, so a slice still never names a node whose inputs have not been filled.
A status that is older than the catalog is used for the views that are left.

**Test.** `a_large_view_begins_although_other_definitions_change_at_every_tick` in `testing/program/api/views.rs`, and
`the_progress_of_a_backfill_outlasts_other_definitions_but_not_its_view_or_its_build` in `crates/log/src/tests/redefinitions.rs`.

**Cost.** The new edit is written only once an upgrade has been finalized. Until then a slice still needs the version from which it was proposed.
