# A source misapplied changes for a moment before it stopped

**How it showed.** After the last column or the key was dropped upstream, the table here gained or lost rows, and only
then did the source stop.

**Cause.** The stream's description of such a table cannot be told from a valid one, and the catalog was read only every
3 s.

**Fix.** No transaction is committed before [the check of the catalog](bug-connectors-04-publication-changed-back.md)
that follows its arrival.

**Test.** `no_change_is_applied_once_a_column_or_the_key_has_been_dropped` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** That of the check.
