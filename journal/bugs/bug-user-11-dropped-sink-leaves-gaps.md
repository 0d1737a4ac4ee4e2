# The view of a dropped archive showed gaps

**Who found it.** The tester who worked as a user (a model).

**How it showed.** After `DROP SINK` and a first retention, it answered without the expired windows.

**Cause.** Only the views of existing sinks were told of a new retention.

**Fix.** A first or shorter retention is refused while such a view exists. The view is known by how its text begins, so that those which earlier releases left are too. To make it fail at `DROP SINK` would break a reader of a table that never expires.

**Test.** `nothing_may_mislead_the_view_of_an_archive_even_once_its_sink_is_dropped` in `testing/engine/tests/writes/whole_windows.rs`. It was seen to fail with this fix taken out.
