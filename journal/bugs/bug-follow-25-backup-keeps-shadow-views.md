# A backup keeps the shadow views of a purge

**Who found it.** The tester who followed up leads (a model).

**How it showed.** The restored engine maintained a second copy of a table and its view.

**Cause.** Only their statement dropped them.

**Fix.** They have [a lease in the log](../leases-on-shadow-views.md), and a restore ends every lease.

**Test.** `a_restore_ends_the_leases_on_shadow_views_and_revokes_the_tokens_unless_told_to_keep_them` in `crates/log/src/tests/backups.rs`.
