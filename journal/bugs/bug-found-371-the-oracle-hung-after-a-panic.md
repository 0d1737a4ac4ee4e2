# The oracle could wait for ever after a worker had panicked

**How it showed.** Under the mutant `candidates-depend-on-workers`, the oracle never ended, and so neither did `cargo xtask mutants`. A real bug of that kind would have hung CI with no message.

**Cause.** The workers of one process of a replica had panicked. The test rig then made a lookup, and waited for a snapshot that no worker would publish. That wait had no timeout and read no reports, unlike the rig's others.

**Fix.** A lookup that waits reads the engines' reports each second, so it fails with the engine's own message. It also gives up after the rig's timeout.

**Test.** The bug was in a test, and has none of its own.

**Cost.** None.
