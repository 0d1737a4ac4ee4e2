# A new column makes the text of a final view invalid

**Who found it.** The reviewer of the code (a model).

**How it showed.** After `ADD COLUMN` beneath a plain view, `VERIFY` failed, the sink stopped at the next start, and an upgrade suspended the view.

**Cause.** The plain view had become a selection from the wider table, and `time_windows` recognized only a bare table.

**Fix.** It follows the time column through selections. Sinks read the windows that the view stores, and bind nothing.

**Test.** `windows_over_a_plain_view_outlast_a_new_column` in `testing/engine/tests/writes/kept_meanings.rs`, and `definitions_keep_their_meanings_although_what_they_read_was_altered_before_the_upgrade` in `testing/program/api/releases.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
