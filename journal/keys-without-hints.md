# A stream's key, without a hint

**Problem.** Without `partition_by`, Marrow's scans were placed by a hash of the whole row and stored by time. The joins then kept a second copy by parcel, and a lookup by parcel read the whole table.
A scan took 73 bytes where it took 38 with the hint, and 100 lookups a second put every view 23 s behind.

## Which key

| option | why, or why not |
| --- | --- |
| The column that most views group by. | That is the hub, and one hub has 30% of the rows. The key stays for good, so a wrong guess is far worse than none. |
| The key of a `DISTINCT ON`. | The latest row of each hub looks just like the latest of each parcel while the table is empty. |
| **The key by which the views would copy all the rows for a join with another table's rows** (chosen) | The planner has already decided to partition by it, without guarding against hot keys. A join with a stream's own sums does not count. |

So the new views are planned once on trial, and again if a stream has got a key.

## When

An earlier attempt, which was not kept, gave keys only to tables that came in the same transaction as their views. For a table that exists, three things must hold.

| what | options | choice |
| --- | --- | --- |
| It has no rows. | Query it, and have the log check that nothing was written since. Or have the log check that nothing ever was. | The second. The sequencer notes that a table which it saw created has had no write, so a guard "since time zero" holds until the first. A sequencer that has restarted knows no such thing, and the views are then made without the key. |
| A first batch that is on its way has been divided among shards by the old placement. | Create the table anew, which makes that batch fail. Or keep its id. | The second. The log passes over a batch whose table has been redefined since it was judged, and the writer packs it again. We first recorded an alteration of limits to force that, and a planted bug showed that it was not needed. |
| No plan relies on the old placement. | Build the table's views again, as a new retention does. Or give no key. | No key. Subscribers would see their views replaced by a statement that never named them. |

It is a revision of the table, so there is no new kind of edit, and workers swap one empty node for another.

## A table that gets no key

A query of one parcel now joins its literal with the copy that the views' join keeps. It is still a dataflow, and in a cluster it goes through the log, but it reads one key.
Offering that copy as an index would have made it a lookup. We did not, because an index may never lag or fail, and that copy may belong to one view that is still being backfilled.

## The other hint

With its key, a scan still took 52.5 bytes, because the routes were not known to be small. So each manifest was copied by route and again by parcel (9.0 bytes), and a deadline above that join was stored (4.6).
A keyed table without an event time that has not been measured is now joined last wherever that saves those two copies, as a small one is. If it proves large, the rows of the core move to it once, which is the lesser harm.

## Measurements

`deltaflow bench --no-hints --barcodes --hold 12000000 --steady --live-parcels 1000000 --rate 10000 --replan busiest --lookups 100` on four workers, one run of each build on a crowded machine.

| build | bytes for a scan held | lookups |
| --- | --- | --- |
| 72a31b1b, measured earlier | 73.1 | The views fell 23 s behind. |
| with the key, and with [reserves](reserves.md) | 52.5 | 4 ms at the median, and the answers were right |
| with the routes joined last too, and with state under one key sharing its ids | 36.1 | the same |

The last step has two changes. Sharing ids took 3.9 of its 16.4 bytes, in the tables, the latest scans and the `DISTINCT`.

## Not built

A table that has rows could get a key by a reload, if segments recorded the placement by which they were divided.
