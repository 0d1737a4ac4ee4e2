# A restore brings back revoked tokens

**Who found it.** The manual listed it.

**How it showed.** A token that was revoked after a backup worked in the restored engine.

**Cause.** A backup cannot know what came after it.

**Fix.** A restore revokes every token, unless it is given `--keep-tokens`. The engine stays closed.

**Test.** `a_restore_ends_the_leases_on_shadow_views_and_revokes_the_tokens_unless_told_to_keep_them` in `crates/log/src/tests/backups.rs`.

**What remains.** Release 0.4.0 kept the tokens of earlier releases' backups unasked, and 0.5.0 does not. Revoked grants come back, but no token has them until one is issued.
No fix can reach those: a restore has only the backup, which is the same whether or not a grant was revoked later, and dropping every grant would lose stored data.

**Grants, with a continuous backup.** That backup does know what came later, but a recovery to a moment still brought back revoked grants. It now follows the moment's rights to the backup's end (`LastingRights`).
Comparing with the last catalog alone would not do: a `DROP TABLE` forgets the table's grants, and undoing one is what such a recovery is for. Reading every tick would take a day's shipments.
So it compares the bases, which are ten minutes apart, and reads ticks only between two where a relation with a grant has gone, and after the last. A `REVOKE` of a right to write did not wait for the backup, and now does.
The test is `a_grant_that_was_revoked_since_does_not_come_back_but_one_on_a_dropped_table_does`. A single backup is as it was.
