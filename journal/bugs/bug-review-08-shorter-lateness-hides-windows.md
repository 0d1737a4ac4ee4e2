# A shorter lateness hid missed windows from a PostgreSQL sink

**Who found it.** The reviewer (a model).

**How it showed.** A paused sink skipped a window, and did not stop.

**Cause.** The sink bound the view's text again, and so reckoned with the new lateness, where the view keeps the old.

**Fix.** The view stores its wait, and the sink gets the window from the log. See [the design](../final-windows-reach-every-sink.md).

**Test.** `sinks_and_views_keep_their_meaning_through_every_alteration_and_outage` in `testing/program/cluster/windows/crossing.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
