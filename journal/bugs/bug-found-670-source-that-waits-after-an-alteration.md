# A source that waited after its stream had ended said that it was running

**How it showed.** The PostgreSQL process that answers a source's checks was stopped by a signal, and at once a column was added upstream and a row inserted.
For the 110 s that it was watched, the source was `running` with a `lag_bytes` of 0, and lacked the row. It caught up once the process went on.

**Cause.** The fix of [found-464](bug-found-464-source-that-waits-is-shown-as-running.md) watched only the measurement of the lag, which ends with the stream.
An alteration ends the stream, and nothing watched the queries that follow. Nor did anything watch a snapshot, the wait for a slot to be released, or a sink that claims its tables again after a view has been replaced.

**Fix.** The connection itself watches each read and write of its socket, so no query can be left out. While one has waited for 15 s, a connector that was `running` or `snapshotting` is shown as `starting`.
The wait for a slot is watched as a whole, since each of its queries is answered at once. Only the status changes, and the connector goes on waiting.

A stream that is silent still leaves its source `running` until the limit of 90 s, because a healthy server may say nothing for 30 s while it decodes a long transaction. The lag is measured meanwhile.

**Tests.** These are in `testing/program/cluster/postgres`:

- `a_source_whose_query_after_the_end_of_its_stream_gets_no_answer_is_not_shown_as_running`
- `a_source_that_waits_for_its_slot_to_be_released_is_not_shown_as_running`
- `a_source_whose_snapshot_gets_no_answer_is_not_shown_as_snapshotting`
- `a_sink_that_gets_no_answer_as_it_takes_up_a_replaced_view_is_not_shown_as_running`

**Cost.** A source counts as stalled while its snapshot has waited more than 15 s for a long transaction upstream, or for the next rows that pass a publication's filter. It was `snapshotting` then, which does not count.

**Review.** The first case now gave `starting` after 16 s, and `running` once the process went on. Idle sources with a `wal_sender_timeout` of 0, 60 s and 300 s, and an idle sink, were `running` at every look for two minutes.
A snapshot of nine million rows was never `starting` once it had begun, but it took only 9 s. No stall stayed counted after a waiting source was paused and resumed, or had its connection ended, and `/readyz` gave 200 during a stall.
A healthy snapshot whose filter let few rows through was `starting` twice, so that has been added to the cost.

Three tests had to see `snapshotting` within 15 s. Two older ones now wait until PostgreSQL shows that the new slot is waiting. The new one makes the snapshot begin again if it has missed that time, and passed when it was frozen for 18 s.
The test that stops a WAL sender now makes sure that it was idle, and so holds no lock. Both new tests that were changed still fail without the fix.
