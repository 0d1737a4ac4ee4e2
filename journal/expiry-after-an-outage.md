# Expiry after an outage

## The problem

After an outage longer than the retention, every row expires at one tick. With 7.6 GB of state, [up to 10 GB of changes waited on disk](backfilling-in-slices.md), and views
were suspended for it.

**Wrong guess.** We blamed the rule that a writer runs at the speed of its fastest reader. But no rule of backpressure could help. A join cannot begin on a time until it has
all of it, and most other operators put a time's retractions aside until they have had its additions. So whatever expires at one time is queued whole, however slowly it comes.
It has to be several times.

## The options

They were weighed on paper.

| option | why or why not |
| --- | --- |
| The sequencer fills the gap with ticks | Checkpoints could go on, and shards would follow. But a sequencer does not know when rows expire, and the ticks would use up the minute of history from which subscribers resume. |
| Each replica invents the same ticks | They must agree on how many rows expire when, which only their own state says. |
| Start again from the tables, which are empty | It takes seconds, but does nothing for an outage of half the retention. |
| **Each worker takes steps of its own, which are reported as one time** | Chosen. Nothing outside the workers changes, so nothing has to agree. |

A step releases about 65,000 rows of the worker's densest schedule, and the next but one waits until every operator has completed it. Rows expire in the order of their true
times, so no view passes through a state that it could not have had. An operator that takes over 50 µs for each row is no longer waited for, or one careless view would hold up
the return of all the others.

**A bug that only a measurement showed.** At first no operator was waited for after a restart, since all had yet to run and looked far behind. The answers were right, so no
test noticed.

## What it did

`serve` held 150 million scans under Marrow's 600 views, in 7 GB of state, and was started again 36 hours later with six workers on a virtual machine of 8 cores
(`bench/scripts/long_outage.py`). Each row is one run.

| build | `--memory` | back after | most resident | most disk added | outcome |
| --- | --- | --- | --- | --- | --- |
| With that bug, and so unpaced | 4.5 GiB | not within 190 s | 4,959 MiB | 7.9 GB | Two views were suspended for lack of disk. |
| Paced | 4.5 GiB | 150 s | 4,587 MiB | 3.0 GB | `VERIFY` passed for all 600. |
| Paced, with saved directories | 2.5 GiB | | 2,820 MiB | 1.5 GB by then | Killed after two minutes, for passing its budget by a tenth. |
| The same | 690 MiB, a tenth of the state | | 1,981 MiB within 12 s | | Over its budget while it loaded the checkpoint. |

The disk that is still added holds retractions that have yet to be merged, while the last checkpoint keeps the rows that they undo.

## What is not solved

- State of ten times the budget still does not come back within the budget. Over 1 GB is resident before any row has expired.
- No checkpoint is taken within a leap, so a crash begins it again.
- Rows cross between shards only at ticks, so the operators behind such an exchange still get the whole leap at once.
- Rows that all have one event time cannot be divided.
