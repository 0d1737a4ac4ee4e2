# A source that waits after its stream has ended says that it is running

**This bug is open.** No fix has been tried.

**How it showed.** The PostgreSQL process that answers a source's checks was stopped by a signal, and at once a column was added upstream and a row inserted.
For the 110 s that it was watched, the source was `running` with a `lag_bytes` of 0, and lacked the row. It caught up once the process went on.

**Cause.** The fix of [found-464](bug-found-464-source-that-waits-is-shown-as-running.md) watches only the measurement of the lag, which ends with the stream.
An alteration ends the stream, and nothing watches the queries that follow in `crates/connectors/src/postgres/source/mod.rs`.

**Test.** `testing/known_issues/connectors/found-670-source-that-waits-after-an-alteration-is-shown-as-running.py`.
