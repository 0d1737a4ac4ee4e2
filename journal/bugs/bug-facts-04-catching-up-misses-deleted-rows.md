# A sink that catches up from the log misses rows that were deleted meanwhile

**How it shows.** Pause a sink with `deletes = 'ignore'`, insert a row and delete it, purge some other row, and resume. The table lacks the row, which a running sink would have kept.

**Cause.** The view's history is gone, and the log's files say neither when a row arrived nor what was deleted. The sink computes the view from the rows that are held, with other tables as they are now.

By the code, a new constraint has a like gap, which was not reproduced. It drops the expired rows that the log holds for a sink that is under 5 s behind, since a running sink can be so far behind.

**It is open.** A fix must keep the view's changes until the sink has had them.
