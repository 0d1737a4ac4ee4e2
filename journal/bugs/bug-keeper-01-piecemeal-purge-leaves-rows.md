# A purge on a tight disk left its rows in later backups

**Found by** the tester of the operator's tools (a model).

**How it showed.** After an `UPDATE` that marked a row and a `PURGE` of the mark, the row was in a Parquet file, in a file of changes and in the manifest.

**Cause.** The purged upsert became a delete with the same values, and the purge counted as finished while that was deferred. The bounds of key ranges were not renewed either.

**Fix.** A piecemeal purge ends as an ordinary one does: with every change applied, and new bounds. Backups wait until then.

**Test.** `a_purge_in_little_room_leaves_no_key_in_a_bound_or_among_the_changes`.
