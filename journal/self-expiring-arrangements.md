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

## What uses it

| operator | what expires of its own accord |
| --- | --- |
| `Arrange`, for joins, band joins and indexes | All its rows. |
| `Top` with the newest first | The winners. An expiry is still looked up, to see whether it was a winner's, but leaves no tombstone. |
| Any other `Top` | The losers. [Those that may yet win](top-k.md) had a mechanism of their own, which this replaces. |
| `min` of the event time | It now prunes its losers too. Rows that expire in the same millisecond leave together, so only the first of them is kept. |
| `DISTINCT` | It becomes a top 1 by the event time, if rows only expire and include their partition key. Elsewhere values are often few, and a cached count should be cheaper. |

## Measurements

One build was run with the rules turned on and off, on 8-core VMs. It lacked one later change, a projection that drops the time after a `DISTINCT`'s top 1.

`deltaflow bench --hold 100000000 --steady --barcodes --rate 100000 --seconds 180 -- --workers 6 --memory 4GiB`, on two VMs that also made the load. Each ran both, in
opposite orders, and the answers were right.

| expiry | VM | p50, p99 and worst, ms | cores | state at the end, MB | read, MB/s | written, MB/s | history loaded, rows/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| retractions | first | 81, 659, 1,074 | 4.11 | 8,561 | 89 | 98 | 389,000 |
| self-expiring | first | 72, 106, 178 | 3.21 | 7,782 | 17 | 68 | 674,000 |
| retractions | second | 85, 1,467, 1,992 | 4.44 | 8,581 | 76 | 103 | 373,000 |
| self-expiring | second | 70, 105, 157 | 3.13 | 7,878 | 19 | 56 | 705,000 |

The next two tables are from `cargo bench --bench operators -- --workers 6`, and the checksums of all output were equal. This one has 30 million barcodes in memory
(`--barcodes --rate 100000 --retention 300 --warmup 400 --seconds 40 --memory 16GiB --tick-ms 200`), from one run each. An operator's cores leave out its background merges.

| operator | million rows before | after | MB before | after | cores before | after |
| --- | --- | --- | --- | --- | --- | --- |
| scans by parcel | 41.5 | 34.5 | 537 | 420 | 0.022 | 0.014 |
| distinct parcels by hub and hour | 31.8 | 27.6 | 600 | 589 | 0.148 | 0.094 |
| each parcel's latest scan | 6.9 | 5.4 | 161 | 124 | 0.082 | 0.073 |
| the oldest scan | 38.7 | 0.4 | 100 | 1 | 0.027 | 0.010 |
| all workers, with their merges | | | 2,890 | 2,527 | 1.50 | 1.13 |

This one is the plain main job (`--rate 400000 --retention 20 --warmup 35 --seconds 20`). The second VM was slower and noisier.

| expiry | cores on the first VM | on the second | state, MB |
| --- | --- | --- | --- |
| retractions | 3.33 | 4.68, 4.41 | 836, 847, 800 |
| self-expiring, but `DISTINCT` still counts | 3.18 | | 743 |
| self-expiring | 3.15 | 3.52, 3.72 | 755, 737, 729 |

## Wrong guesses

- State shrank by only a tenth. The rows stored vary between merges, and the run above had 41 million where the first had 57. The time that `DISTINCT` now stores takes most
  of what its tombstones did. The gain is in reads, writes and the tail.
- Retiring these arrangements' runs even while memory is plentiful, so that they are always dropped whole, made no clear difference:
  1.12 cores against 1.13, and 3.03 against 3.15. It was not kept.
- A top-k pruned a retraction from a batch if others sorted before it. In a leap, those others may belong to rows that a refill has already passed over, and the winner
  was then never retracted. The others must now also last as long. `testing/mutants` has that bug, and the two that the rule above avoids.
- Pruning was wrong a second time, in a view that is backfilled in slices. The better rows may not have been added yet, and if they cancel out when they are, the pruned row stays a winner for ever.
  It takes slices that come in very small pieces, so the oracle found it only on a busy machine. With insertions left unpruned, 4 seeds of 16 failed, one with the very same rows, and none after the fix.
  Such a view now prunes no retraction until its replica restarts, which sends every expired row to one worker.

## What is left

- A narrow arrangement that drops the time column still stores retractions. Keeping the column was not built, because in Marrow such arrangements hold about 4% of the state,
  and because equal rows would no longer be stored once.
- A keyed table's own rows, and sums by the event time, still store their deletions.
- A held scan still takes 78 bytes of state.
