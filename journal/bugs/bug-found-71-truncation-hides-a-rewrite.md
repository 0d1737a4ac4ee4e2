# A `TRUNCATE` hid the unlogged changes of its own transaction

**How it showed.** One transaction truncated a table, and then loaded it while it was unlogged, or rewrote a column with
`USING`, or truncated one of its partitions. The table here stayed wrong, and the source was `running`.

**Cause.** A table's new file was accepted if the stream had a `TRUNCATE` by the transaction that had made the file. But
one transaction can make several files.

**Fix.** Transactions are no longer matched with files. A new file is accepted only if a marker that every rewrite
changes is as it was: the id of the TOAST table, or else the versions of the columns of a table that the publication
names, which PostgreSQL does not allow to become unlogged. Any other new file leads to a snapshot.

**Test.** `a_truncation_hides_no_unlogged_change_of_its_own_transaction` and
`a_truncation_or_a_vacuum_of_an_ordinary_table_needs_no_snapshot` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** `TRUNCATE` causes a snapshot for a partitioned table that is published as a whole, and for a table without a
TOAST table that the publication does not name. For other tables it no longer does so in a savepoint or behind a
backlog, and nor does `VACUUM FULL`.
