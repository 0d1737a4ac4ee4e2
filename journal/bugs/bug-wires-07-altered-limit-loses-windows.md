# A sink lost the windows that had expired when a limit was altered

**Who found it.** The tester of the connectors (a model).

**How it showed.** It ran on without them, once its view had been bound again.

**Cause.** The view keeps out the windows that had expired under former limits, and so did its copy that reads the log.

**Fix.** The copy drops that term. The holds alone say which windows are whole.

**Test.** `every_kind_of_window_reaches_every_sink_after_an_outage_and_after_a_pause` in `testing/program/cluster/windows/absences.rs`. It fails on release 0.4.0.
