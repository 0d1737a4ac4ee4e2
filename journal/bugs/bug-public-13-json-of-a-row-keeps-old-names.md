# The JSON of a row keeps its columns' old names

**Who found it.** The tester who compared SQL with PostgreSQL (a model).

**How it showed.** After `RENAME COLUMN`, a view's `to_jsonb(p)` had the old keys.

**Cause.** The keys are constants in the bound form, and were taken from the names that the text knows.

**Fix.** The whole row of a table or a view has its present names, even under a list of aliases, as in PostgreSQL. `RENAME COLUMN` binds each reader and constraint before and after, and replaces those that differ.

**Test.** `the_json_of_a_whole_row_has_the_present_names_of_its_columns` in `testing/engine/tests/writes/kept_meanings.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
