# An upgrade deleted expired windows from a keyed topic

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** The sink sent tombstones for all 13 windows that 0.2.0 had written.

**Cause.** A record with no window in its headers was taken for one of a view without `EMIT FINAL`.

**Fix.** The window is read from such a record's key or row. To keep them all, as 0.3.0 did, would leave the open windows of a view that has since got `EMIT FINAL`. A record that lacks the column still counts as another view's.

**Test.** `an_expired_window_stays_in_a_topic_although_no_header_names_it` in `testing/program/cluster/kafka/final_windows.rs`.
