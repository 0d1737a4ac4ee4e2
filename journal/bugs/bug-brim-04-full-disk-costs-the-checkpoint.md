# A full disk cost the only checkpoint

**Who found it.** A tester of the fixes (a model).

**How it showed.** After a restart no view answered until room was freed.

**Cause.** The checkpoint was deleted for 16 MiB of dead state, which ordinary merges leave.

**Fix.** It is deleted only if state has been dropped or has shrunk, and that makes room for another.

**Test.** None in CI.
