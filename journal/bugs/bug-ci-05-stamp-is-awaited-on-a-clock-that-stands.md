# A test's transaction waited 50 s for its stamp

**Found by** CI.

**How it showed.** `statements_see_the_retention_that_their_transaction_has_set` failed once on a busy machine, with an outcome in doubt. It passed 72 runs on two cores, and failed at once when its process was paused for most of each half second.

**Cause.** A transaction that runs again chooses a stamp as far ahead as its last run took. The test's clock stands still, so commit time gains a millisecond a tick, and a run of one second waited fifty.

**Fix.** The sequencer tells its clock which time is awaited, and the scripted clock moves there. Real clocks ignore that.

**Test.** That test, unchanged, under the same pauses.
