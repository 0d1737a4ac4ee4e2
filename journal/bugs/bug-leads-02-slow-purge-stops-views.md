# A slow pattern in a purge stopped every view

**How it showed.** A `PURGE` with a `LIKE` pattern that a query refuses at once kept the views of all tables from answering, also after a restart.

**Cause.** Every replica evaluates the condition before it serves again, and nothing limited its work.

**Fix.** Each row has the counted limit of work that it has in a query, [under the same meter](bug-log-17-purge-condition-exhausts-memory.md) as its
memory. A row that exceeds it fails, and is kept.

**Test.** `a_purge_keeps_the_rows_that_are_too_costly_to_judge_however_they_are_batched` in `crates/log/src/tests/purges.rs`.

**Cost.** None.
