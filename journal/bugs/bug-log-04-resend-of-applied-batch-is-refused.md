# A resend of an applied batch was refused

**How it showed.** After a new constraint, `TRUNCATE`, a renamed column or a dropped default, or with `DEFAULT now()`
and an `earliness`, a resend got 400, 422 or `sequence_conflict`. A producer that then used a new sequence doubled its
rows.

**Cause.** The digest of a batch included its table's id, which those statements change. A body that no longer decoded
was refused before the log was asked. See also [log-01](bug-log-01-resend-acknowledges-rows-never-applied.md).

**Fix.** A batch is recognised by a SHA-256 hash of its body, its format and its options, together with either the name
that it was sent to or the table's origin, which is its id before any new constraint. The hash also replaces one in
which collisions could be crafted. Before the gateway refuses a batch that has a producer, it asks the log for a
receipt.

**Test.** `a_resend_gets_the_first_answer_whatever_has_become_of_its_table`, in `testing/program/api/ingest.rs`, and
`the_same_bytes_with_other_options_or_for_another_table_are_other_content` beside it.

**Cost.** Each batch that has a producer is hashed with SHA-256, and one that is malformed waits for a tick before it is
refused. From cluster version 2 on, the catalog has `table_origins` and `Edit::KeepOrigin`.
