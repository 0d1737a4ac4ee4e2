# A late delete was accepted if a constraint followed it

**How it showed.** `DELETE FROM t; ALTER TABLE t ADD CHECK ...` removed rows that were older than the table's `lateness`, so that
windows changed after they had been sealed.

**Cause.** A transaction's own changes are judged apart from the copy that a constraint makes. If the copy was empty, the table did
not count as changed, and they were not judged at all.

**Fix.** The table counts as changed whenever the transaction has changes of its own to it.

**Test.** `testing/engine/stories/constraints_on_old_rows.story`.

**Cost.** None.
