# `VERIFY` condemns a sound final view

**Who found it.** The reviewer of the code (a model).

**How it showed.** After a shorter lateness, `VERIFY` expected windows for which the view was still waiting. An upgrade, or a replacement beneath the view, changed its wait.

**Cause.** The text was bound again with the table's present lateness.

**Fix.** The view records when its tables had its lateness. For a view of an earlier release, that is recovered from the stored form. See [the design](../a-definition-keeps-its-meaning.md).

**Test.** `a_final_view_keeps_its_wait_until_it_is_itself_replaced` in `testing/engine/tests/writes/kept_meanings.rs`, and `definitions_keep_their_meanings_although_what_they_read_was_altered_before_the_upgrade` in `testing/program/api/releases.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
