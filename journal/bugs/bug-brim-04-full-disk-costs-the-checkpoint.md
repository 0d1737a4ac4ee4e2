# A full disk cost the only checkpoint

**Who found it.** A tester of the fixes (a model).

**How it showed.** After a restart no view answered until room was freed.

**Cause.** The checkpoint was deleted for 16 MiB of dead state, which ordinary merges leave.

**Fix.** Open. The checkpoint is now deleted only if state has been dropped or has shrunk, and that makes room for another, but the reproduction still fails after both changes. Why the second condition holds there is not known. It needs another program to take the room that is freed.

**Test.** None in CI.
