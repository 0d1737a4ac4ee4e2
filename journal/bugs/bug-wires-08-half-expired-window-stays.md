# A half-expired window stayed in a sink as if it were final

**Who found it.** The tester of the connectors (a model).

**How it showed.** A window of ten rows counted four for good, after its view had gained `EMIT FINAL`.

**Cause.** Every row before the first kept window was taken for an expired final window.

**Fix.** The sink reports which views it has delivered without `EMIT FINAL`, and then replaces the whole target. A new sink over a former one's table still cannot know. The test of windows-02 had used such a view to stand for release 0.3.0, and now uses a final one without `window_start`.

**Test.** `a_window_that_had_lost_rows_before_its_view_became_final_leaves_the_sinks` in `testing/program/cluster/windows/absences.rs`. It fails on release 0.4.0.
