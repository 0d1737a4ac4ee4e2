# A batch was decoded by a definition that was no longer in force

**How it showed.** A batch that was sent to another gateway after a statement had returned went to the table that used
to have the name, lost the values of a new column, or took a former default.

**Cause.** A gateway decodes by the latest catalog that it has read, and asked for the head of the log only if the batch
was refused. The sequencer checked only that the table's id existed and that its limits were unchanged.

**Fix.** A batch carries the definition that it was decoded by, and the writer puts it in a segment only while that is
in force. The ledger notes when each table was last redefined, and the sequencer passes over the batches of a segment
that was drafted before then, with the existing `JudgeAgain`. The gateway then decodes the batch again. A Kafka source
needs no change, since it reads the head of the log between reading records and committing them, and a PostgreSQL source
alone alters its tables.

**Test.** `a_batch_that_was_decoded_by_a_former_definition_is_refused` and
`a_writer_that_has_not_heard_of_a_new_definition_applies_only_the_batches_that_it_does_not_affect`, in
`crates/log/src/tests/redefinitions.rs`.

**Cost.** The batches that share a segment with one for an altered table wait for one more tick. No format changes.
