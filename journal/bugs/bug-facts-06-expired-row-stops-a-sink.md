# A row that has expired still stops a sink into a table

**How it shows.** A row breaks a `CHECK` of the table of a sink with `deletes = 'ignore'`, and expires. The sink goes on failing and writes no later row, although the view no longer has the one that is at fault.

**Cause.** The sink computes from the log what it has missed, and meets that row again.

**It is open.** `PURGE` removes the row, and the sink then writes all that it has missed. To pass over the row unasked would lose it silently.
