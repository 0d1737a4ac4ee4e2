# Sweeping a table for its deadlines

## The problem

Marrow promises each parcel for 12 to 96 hours after its booking, and three temporal filters wait for those times. Each kept every manifest in its schedule.
At a quarter of the small benchmark they took 10.1 of the 62.5 bytes held for a scan, by `deltaflow_operator_bytes`, and checkpoints wrote them again after each merge.

## The options

| option | why, or why not |
| --- | --- |
| Schedule no change that is due after its row has expired. | It would empty these schedules in a benchmark with a short retention, and do nothing for a table without one. Not built. |
| Keep a fixed span, such as the next ten minutes. | A fixed span is all of one table and none of another. Not built. |
| Save the near schedule and its horizon. | A checkpoint in the middle of a sweep would have to save the sweep's snapshot too. Not built. |
| **Cut the schedule by its size, and save nothing** (chosen) | A small schedule is never cut, and so never needs a second sweep. With no saved state there is no backfill and no rule for rescaling. |

A schedule is cut by half when it has a change for every fourth row of the table. The next sweep starts as late as it can, at 200 rows for each millisecond of commit time.
It reads the slots of the key table in order, and unpacks only the columns that the filter needs.

Only a table with a primary key is swept, since a restart reads all of such a table anyway. Windows on its event time keep their shared schedule, which holds only recent rows.

## Measurements

`deltaflow bench --barcodes --hold 6000000 --steady --live-parcels 500000 --rate 5000 -- --memory 8GiB --workers 4`, one run each, with this change alone. The answers were right.

| for a scan held | stored | swept |
| --- | --- | --- |
| bytes in the three filters | 10.1 | 1.6 |
| all state | 62.5 | 53.7 |
| bytes that the three wrote, for a row of input | 45 | 0 |

## What it costs

- Windows of several lengths on one deadline each keep a near schedule, where they shared a whole one. `depot_dashboards.py` has six.
  In one run of `operators` for each build, side by side, its temporal filters took 0.092 cores before and 0.073 after, and all its state went from 268 to 256 MB.
  The second build had other changes too. The checksums agreed.
- Each such filter sweeps at its first tick after a restart. If the table has turned into runs, that reads it from disk.

## What is left

A top-k still kept its losers, and nothing above a join was swept. [Reserves](reserves.md) did both later, and cut the schedules at a sixteenth.
