# An insert committed under a definition that was no longer in force

**How it showed.** An `INSERT ... VALUES` after `BEGIN` went into a table that had been renamed away, into the wrong column, or
with a former default. After a `TRUNCATE` its commit failed with `42P01`, which no client retries.

**Cause.** The statement was bound against the catalog of `BEGIN`, and a commit of rows alone was tied to no definition.

**Fix.** A transaction records the committed definition behind each name that it relies on. The writer refuses its rows unless
those are in force, and the sequencer passes over a segment if a definition changed while it was on its way. The transaction then
runs again. Listed rows go to the table that now has the name and are checked against its constraints. If its columns or defaults
differ, the statement is bound again if the client has seen no outcome, and otherwise the answer is `40001`. A transaction's first
write also asks the log for its head.

**Test.** `an_insert_sees_the_definitions_that_were_acknowledged_before_it` in `testing/engine/tests/writes/definition_races.rs`.
`rows_are_not_committed_under_other_columns_defaults_or_constraints` in `testing/engine/tests/writes/definition_races.rs`.
`a_transaction_from_a_writer_that_has_not_heard_of_a_new_definition_is_outdated` in `crates/log/src/tests/redefinitions.rs`.

**Cost.** One more read of the log's head in a block. A transaction that had read ran again if any table or view was altered or
dropped while it committed, which was [found-800](bug-found-800-unrelated-drops-fail-a-large-write.md). No format changes.
