# Old releases are left by a full stop

**Problem.** Fourteen tests of the cluster version, and several paths for old peers and clients, let 0.2.0 run beside 0.1.0. No test in CI met a real 0.1.0, and two known issues
lived only there ([found-302](bugs/bug-found-302-rolling-back-in-place-sticks.md) and [found-800](bugs/bug-found-800-unrelated-drops-fail-a-large-write.md)). The program also still called itself 0.1.0, so no fixture held its formats.

**Options.**

| option | what it costs |
| --- | --- |
| Keep those paths, and add as many for 0.3.0. | Untested code, and [views must be bound again](a-views-text-is-its-definition.md) before either release serves. |
| Delete them, and require `cluster finalize` after the start. | Until then the log would state a version whose releases cannot read what it holds. |
| **Delete them, and raise the version with the first tick.** | No rolling upgrade to 0.3.0, and no way back but a backup. |

**Choice.** The last. One constant, `OLDEST_PEER_VERSION`, does three things.

1. It is part of the id with which nodes greet each other, so an old node that was forgotten is cut off. Safety rests on this alone.
2. No tick states a lower cluster version, so the old program refuses the folders afterwards.
3. While the log states a lower one, a starting node or command asks the others for their programs, and exits with the cure if one is too old. It does so before it writes a tick, so the old cluster carries on.

The rolling upgrade, finalization and the record of formats stay for later releases, and so does everything that reads stored data.

**Fixtures.** `testing/fixtures/0.1.0.tar.gz` was written by a913bc48, and `0.2.0.tar.gz` by d54c0a1c with only its version changed. A cluster's log states its addresses, so recorded clusters have fixed ports.
Their Kafka and PostgreSQL sources are paused, and the test compares their positions. Only the archive really resumes.
