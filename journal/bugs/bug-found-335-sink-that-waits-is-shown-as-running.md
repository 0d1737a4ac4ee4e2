# A sink whose server was paused said that it was running

**How it showed.** The PostgreSQL process that served a sink was stopped by a signal. The sink delivered nothing, said
`running`, and `deltaflow_connector_stalled` was 0.

**Cause.** The fix of connectors-28 relies on TCP, and the server's kernel went on acknowledging.

**Fix.** A sink whose transaction has taken 15 s is shown as `starting`, which counts as stalled. It goes on waiting, since
it cannot tell a paused server from a long statement.

**Test.** `a_sink_whose_server_does_not_answer_is_not_shown_as_running` in `testing/program/cluster/postgres/sinks.rs`.

**Cost.** A healthy sink is also shown so during a very large transaction, as it already was while it loaded its tables.

**Review.** A second reader paused the server's process while the sink was idle. The sink was shown as `starting`, and as `running`
once the process went on. A source had the same bug, which is [found-464](bug-found-464-source-that-waits-is-shown-as-running.md).
