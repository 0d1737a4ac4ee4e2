# A sink deleted final windows when they expired

**How it showed.** A sink of a view with `EMIT FINAL` wrote a window, and deleted it when the table's retention took its rows.

**Cause.** The sink kept its table equal to the view, which is a function of the rows that are held.

**Fix.** For such a view the sink leaves out retractions, before it adds up the times of a step, since a window may come and go within one.
A reload, and the count of rows on resuming, cover only the windows that the view has (`crates/connectors/src/postgres/sink/final_windows.rs`).
The view must therefore select a bound of the window. Matching whole rows instead would keep the old rows of a view that has been replaced.

A reload skips the times in between. If those span more than a window's stay in the view, the sink stops, because it cannot know what it missed.

**Keyed Kafka sinks** had the same fault, and share `FinalWindows` and its check for missed windows. A topic cannot be queried by window, so each record names its window in a header,
and a pass over the topic keeps only the rows whose key or window the view has. That also keeps the pass within memory, though the topic grows for ever.
An expiry sends nothing, but changes the view's checksum. The difference goes into the next record, and meanwhile into the lease's report. Without the report, every restart would read the whole topic.

**Sessions.** A session's stay shrinks with its length, so no span is safe for all of them, and to stop at every reload would make such sinks useless.
But within the stay of the shortest, a missed session's last row is still in the table. So the sink computes the table's sessions once, and stops if one that was sealed
in the skipped times starts within a gap of the retention (tested by `testing/program/cluster/long_sessions.rs`).
To record the oldest open session at each commit would need a second standing view.

Sinks have since come to [get the windows that they miss](../final-windows-reach-every-sink.md).

**Tests.** `a_final_window_stays_in_its_table_after_it_has_expired` in `testing/program/cluster/postgres/sinks.rs`, and `testing/program/cluster/kafka/final_windows.rs`.
