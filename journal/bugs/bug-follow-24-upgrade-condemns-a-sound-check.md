# An upgrade condemns a sound `CHECK` with renamed columns

**Who found it.** The tester who followed the others' leads (a model).

**How it showed.** A constraint on twelve columns, of which three had been renamed, refused every row after the upgrade.

**Cause.** The former names were guessed by trying all the text's words for each column, and the search gave up after 1,000 namings.

**Fix.** A rule records its names. For one of an earlier release, the binder says which name it misses, and the stored form which column comes next, so the usual case takes one binding for each column.

**Test.** `the_names_of_a_rule_from_an_earlier_release_are_inferred_however_many_have_changed` in `testing/crates/sql/statements.rs`. It was seen to fail with this fix taken out.

**What remains.** A constraint that 0.3.0 has already condemned has lost its stored form, and must be stated again.
