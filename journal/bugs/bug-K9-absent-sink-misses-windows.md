# A sink that was away missed final windows for good

**Who found it.** It was a known issue.

**How it showed.** A PostgreSQL or keyed sink stopped. One of the format `changes` said nothing.

**Cause.** The rows of those windows had left the log.

**Fix.** The log holds them back for every such sink, for [as long as it has room](../holding-rows-while-there-is-room.md). See [the design](../final-windows-reach-every-sink.md). A row of an ordinary view that comes and goes while its sink is away is still skipped, as the promise allows.

A session that stayed in its view for under 4 s could still fall between two ticks. The sink now asks for the oldest open session, and assumes no stay.

**Test.** `every_kind_of_window_reaches_every_sink_after_an_outage_and_after_a_pause` and `a_session_that_is_final_only_between_two_ticks_reaches_every_sink`, which fails on release 0.4.0, in `testing/program/cluster/windows/absences.rs`.
