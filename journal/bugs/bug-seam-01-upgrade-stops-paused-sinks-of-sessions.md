# An upgrade stopped paused keyed sinks of sessions

**Who found it.** The tester of the fixes (a model), before a release had the fault.

**How it showed.** Four of eight said that they lacked the windows of a span of under a second.

**Cause.** A keyed sink's report can trail its record in the log. The fix of K9 covered that by the hold's next window, which a hold of release 0.4.0 lacks.

**Fix.** The record's own time counts too. Two of eight still stopped, since a new instance wrote its older report over the record. A record now only moves forward.

**Test.** `a_sink_of_final_windows_keeps_expired_rows_in_the_files_for_an_hour_after_it_last_delivered` in `crates/log/src/tests/altered_limits.rs`, which fails without the first part of the fix. The second has no test.
