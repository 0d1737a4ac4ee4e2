# A resumed load of a table with a key undid later rows

**Who found it.** A tester of the fixes (a model).

**How it showed.** An unchanged file started over.

**Cause.** The fix of links-07 took it for a new export.

**Fix.** A file with the same bytes resumes, and so does any under `--skip-copies`. A mended one is otherwise loaded whole.

**Test.** `a_load_that_once_stopped_makes_no_later_export_skip_rows_that_were_replaced_since` in `testing/program/api/reloads.rs`.
