# A source whose server was paused said that it was running

**How it showed.** The PostgreSQL process that answers a source's checks of the catalog was stopped by a signal. The source
applied nothing, and still said `running` after 75 s.

**Cause.** It is that of [found-335](bug-found-335-sink-that-waits-is-shown-as-running.md), whose fix covered only sinks. The
source's limit on silence covers only the connection that carries the stream.

**Fix.** A source that has waited 15 s to measure its lag is shown as `starting`, which counts as stalled. It goes on waiting.

**Test.** `a_source_whose_check_gets_no_answer_is_not_shown_as_running` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** None.

**Review.** The test was repeated under load. It locks the catalog only once the source is running, and so once its lag is being measured. Seven sources that were answered were `running` at every look.

**Review.** In a later attack, a source whose checking process was paused was `starting` after 16 s, whether idle or under writes. With only the stream's process paused, it was `running` until its limit on silence, 92 s later. Every source caught up afterwards.
The fix was incomplete: a source stayed `running` if its stream ended just after the pause began. The fix of [found-670](bug-found-670-source-that-waits-after-an-alteration.md) has replaced it.
