# One gateway's wrong clock lost rows whose time was `DEFAULT now()`

**How it showed.** A gateway whose clock was a day behind refused such rows as too late, or acknowledged them as
expired.

**Cause.** The decoder read the machine's clock, whereas `INSERT` uses the log's time.

**Fix.** A batch's defaults use the latest commit time that its gateway has read. That time is old after an outage or a
pause, so the batch carries it, and is decoded again if the commit time has leapt before its rows are judged.
A `COPY` uses its transaction's `now()`. For Kafka sources, see [found-74](bug-found-74-kafka-default-time.md).

**Test.** `a_default_time_is_the_time_of_the_log_even_just_after_it_has_leapt`, in `testing/program/api/ingest.rs`.

**Cost.** In a batch, `now()` has whole milliseconds and trails the clock by up to a tick.
