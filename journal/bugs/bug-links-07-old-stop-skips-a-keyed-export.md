# An old stopped load made an export skip rows

**Who found it.** The tester of the connectors (a model).

**How it showed.** A table with a key kept the price of the day before.

**Cause.** A file went on after any unfinished record that it began with.

**Fix.** In a table with a key it does so only if that record has the last batch that was loaded. Otherwise all of it is loaded.

**Test.** `a_load_that_once_stopped_makes_no_later_export_skip_rows_that_were_replaced_since` in `testing/program/api/reloads.rs`.
