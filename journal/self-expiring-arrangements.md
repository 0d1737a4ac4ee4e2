# Arrangements that expire their own rows

## The problem

With 30 million barcoded scans held, the arrangement of scans by parcel stored 57 million rows, in 781 MB of the job's 3,071. Each expiry was written as a retraction, which
[had to be split off, pushed down and merged](runs-by-age.md) before it met its row. That arrangement was also the largest writer to disk, and the largest reader.

## The rule

The planner already derives, for each node, a time by which each row is *certain to be retracted*. That is enough, even if some rows are retracted sooner. No row that has
expired is in the content, so the content is the sum of the changes to the other rows. Changes to expired rows are therefore not stored, and a snapshot hides what is left of them.
Earlier retractions are stored as before. So the rule covers keyed tables' copies and the output of joins, and not only append-only streams.

A snapshot hides rows as of the writer's *last step*, and not as of the time that is asked for. A row that expires between two ticks is retracted at the second, and a join
that reads "the left side as it was" at that tick must still find it. Steps [within a leap of the clock](expiry-after-an-outage.md) do not count, since each worker chooses
its own, and another may have yet to send its retractions. At those steps retractions are stored.

Where a key has one row, dropping an expired row would bring back the one that it replaced, if that lasted longer. So such an arrangement expires its own rows only for a
top-k with the newest first. A keyed table's update may move its event time back, so the table itself still stores its deletions.

A page records its first and last expiry, and that of one random row. The first two say what can be skipped, and the third how much of a run has expired. An estimate
from the first two would be fooled by a single row that is dated far ahead. An old run is dropped whole when its last row expires. It is rewritten only if a quarter of all the
rows stored have expired, which takes such stray rows.
