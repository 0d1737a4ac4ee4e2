# An upgrade stops an archive whose table has gained a column

**Who found it.** The tester who followed the others' leads (a model).

**How it showed.** The view and its whole history were suspended, and both advised cures were refused.

**Cause.** That of [review-07](bug-review-07-new-column-dooms-a-final-view.md).

**Fix.** The same.

**Test.** `definitions_keep_their_meanings_although_what_they_read_was_altered_before_the_upgrade` in `testing/program/api/releases.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
