# Statements that change rows without logging them went unnoticed

**How it showed.** `ALTER COLUMN ... USING`, a renamed label of an enum, and a truncated, dropped or detached partition
left the table here wrong for good.

**Cause.** The stream has no message for any of them, and the source compared only columns and filters.

**Fix.** [The check of the catalog](bug-connectors-04-publication-changed-back.md) covers each partition with its file,
and the labels and attributes of the columns' types. A change to a partition that the snapshot did not have leads to a
new snapshot too, since that partition may be gone again.

**Test.** `a_statement_that_changes_rows_without_logging_them_is_noticed` and
`a_label_that_is_renamed_upstream_is_renamed_in_the_rows` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** A new partition or label causes a snapshot.
