# A purge of an archive's progress doubled its totals

**Who found it.** The tester who worked as a user (a model).

**How it showed.** The view had each archived window twice.

**Cause.** `PURGE` lacked the check for that read-only table.

**Fix.** It has the check, which now also holds after `DROP SINK`, while the view exists.

**Test.** `nothing_may_mislead_the_view_of_an_archive_even_once_its_sink_is_dropped` in `testing/engine/tests/writes/whole_windows.rs`. It was seen to fail with this fix taken out.
