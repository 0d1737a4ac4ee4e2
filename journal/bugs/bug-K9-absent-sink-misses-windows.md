# A sink that was away missed final windows for good

**Who found it.** It was a known issue.

**How it showed.** A PostgreSQL or keyed sink stopped. One of the format `changes` said nothing.

**Cause.** The rows of those windows had left the log.

**Fix.** The log holds them back for every such sink, within a bound. See [the design](../final-windows-reach-every-sink.md). A row of an ordinary view that comes and goes while its sink is away is still skipped, as the promise allows.

**Left.** A session that would stay in its view for under 4 s can fall between two ticks. Setting `SHORTEST_STAY` to zero should find it, by reading the table from the log at nearly every step. That has not been run.

**Test.** `every_kind_of_window_reaches_every_sink_after_an_outage_and_after_a_pause` in `testing/program/cluster/windows/absences.rs`.
