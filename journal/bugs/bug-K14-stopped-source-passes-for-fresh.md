# The views of a stopped source passed for fresh

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** They answered from old rows with no sign of it.

**Cause.** Only `SHOW SOURCES` and the metrics had the error.

**Fix.** Statements and `SUBSCRIBE` get a notice, and reads and subscriptions over HTTP get `stale`. So they do while it is paused, or loads a snapshot of PostgreSQL. A prepared lookup, which at first got no notice (links-02), then runs as any other statement. They are also told once PostgreSQL has kept the source waiting for 15 s. A sink of changes says `stale` in its marks, and a PostgreSQL sink in its progress table.

**Left.** A keyed topic cannot say it. Its consumers take every record for a row, and a header would need a row to change, which none does while the source is stopped.

**Attempts.** Four kinds of sign were sent to a compacted topic on a real broker. It refused a record without a key. A consumer saw nothing of an empty transaction or of an aborted one. A tombstone under a reserved key stopped our own source. `testing/known_issues/limits/entry-14-keyed-topic-passes-for-fresh.py` is expected to fail.

**Test.** `a_table_follows_the_snapshots_and_the_order_of_its_events` in `testing/program/cluster/kafka/history.rs`, and `a_sink_says_while_a_source_of_its_view_is_stopped` in `testing/program/cluster/windows/absences.rs`. It was seen to fail with this fix taken out.
