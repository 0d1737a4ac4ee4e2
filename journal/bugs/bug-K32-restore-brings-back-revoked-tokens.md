# A restore brings back revoked tokens

**Who found it.** The manual listed it.

**How it showed.** A token that was revoked after a backup worked in the restored engine.

**Cause.** A backup cannot know what came after it.

**Fix.** A restore revokes every token, unless it is given `--keep-tokens`. The engine stays closed.

**Test.** `a_restore_ends_the_leases_on_shadow_views_and_revokes_the_tokens_unless_told_to_keep_them` in `crates/log/src/tests/backups.rs`.

**What remains.** Release 0.4.0 kept the tokens of earlier releases' backups unasked, and 0.5.0 does not. Revoked grants come back, but no token has them until one is issued.
No fix can reach those: a restore has only the backup, which is the same whether or not a grant was revoked later, and dropping every grant would lose stored data.
