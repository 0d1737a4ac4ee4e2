# A script's SET LOCAL ended at its first SELECT after a write

**Found by** the tester of the fixes (a model).

**How it showed.** A later `DELETE` of the script emptied the table of another schema.

**Cause.** The early commit before a read also ended the transaction's local settings.

**Fix.** They last to the end of the request, also across the commits of `PURGE` and `CREATE TOKEN`.

**Test.** `a_local_setting_outlasts_the_early_commit_of_its_script` in `testing/engine/tests/writes/options.rs`.
