# An upgrade suspends sound definitions that have a quote

**Who found it.** The manual listed it.

**How it showed.** A view of one line with `'it''s'` was suspended if a fix changed any other of its constants. A rule with two quotes in a row refused every row.

**Cause.** Any lost constant was taken for a misprint, even in a view of 0.3.0, whose text is never a print.

**Fix.** A view of 0.3.0 is not suspected. An earlier one is cleared if each constant that a print could have damaged is in the stored form as the text has it. A rule's text gets its quotes back from the stored form, if it is then bound to exactly that form.

**Test.** `a_view_with_an_apostrophe_outlasts_the_correction_of_another_constant` in `testing/crates/sql/statements.rs`, and `a_rule_that_the_first_release_misread_is_corrected` in `testing/program/api/releases.rs`. It was seen to fail with this fix taken out.

**What remains.** A release that changes the binder still needs a full stop. Otherwise two pools would give two answers to one view, as [the earlier entry](../a-views-text-is-its-definition.md) says. That was not attempted again.
