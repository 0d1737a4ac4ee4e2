# A sink stored the text '01067' as 1067

**Who found it.** The tester of edge cases (a model).

**How it showed.** A view's column became text, and the table's stayed an integer.

**Cause.** Integers, `uuid` and `jsonb` counted as exact, whatever was written to them.

**Fix.** Only `text`, `json`, and an integer for an integer do. All other values are checked.

**Test.** `a_text_is_not_written_to_a_column_that_would_spell_it_otherwise` in `testing/program/cluster/postgres/targets.rs`.
