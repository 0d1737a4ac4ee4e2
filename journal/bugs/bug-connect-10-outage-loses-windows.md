# An outage of the engine lost final windows

**Who found it.** The tester of the connectors (a model).

**How it showed.** After an outage longer than a window stays, sinks lacked the last windows and said `running`.

**Cause.** The windows were sealed and expired within one tick, so no change had them.

**Fix.** The log keeps their rows, and a step that is long enough to hide a window computes it from there. See [the design](../final-windows-reach-every-sink.md).

**Test.** `every_kind_of_window_reaches_every_sink_after_an_outage_and_after_a_pause` in `testing/program/cluster/windows/absences.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
