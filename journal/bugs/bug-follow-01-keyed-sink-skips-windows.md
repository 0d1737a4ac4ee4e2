# A shorter lateness hid missed windows from a keyed sink

**Who found it.** The tester who followed up others' leads (a model).

**How it showed.** A paused sink skipped a window, and did not stop.

**Cause.** It was that of [the PostgreSQL sink](bug-review-08-shorter-lateness-hides-windows.md).

**Fix.** It is the same too.

**Test.** `sinks_and_views_keep_their_meaning_through_every_alteration_and_outage` in `testing/program/cluster/windows/crossing.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
