# A sink that caught up from the log missed rows that were deleted meanwhile

**How it showed.** Pause a sink with `deletes = 'ignore'`, insert a row and delete it, purge some other row, and resume. The table lacked the row, which a running sink would have kept.

**Cause.** The view's history was gone, and the log's files say neither when a row arrived nor what was deleted. A new constraint had a like gap, since it drops expired rows.

**Fix.** A paused sink fills a spool, and any other takes its view through the log's ticks again. [The journal](../what-a-sink-has-missed.md) has the options, and what is left.

**Tests.** The first three in `testing/program/api/kept_facts.rs`.
