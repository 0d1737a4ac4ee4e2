# An overload that few views feel

## The problem

Nine views kept up at 20,000 rows a second. Under a flood, 21.6 million rows were accepted in 20 s, no batch got 429, and the three costliest views were suspended for lack of disk.
[The rules for input](which-views-input-waits-for.md) went by the clock. A view that had been on one tick for half a second, or was 10 s behind, was taken to be careless.
But [the scheduler](scheduling-by-cost.md) gives costly views a tenth of a busy worker, so a flood makes every one of them look stuck. Input then waited only for the median view.
A bulk load leaked in the same way, since its window can be over 10 s of work for the views that are served last.

## The options

Only the last was built. The others were weighed against the simulation's cases.

| input also waits for | what goes wrong |
| --- | --- |
| Every view that once kept up | A careless view keeps up with an empty table, and then slows every writer. |
| Such a view, down to the rate at which it kept up | A flood from a cold start has no such rate, and a slow ramp ends exactly on the limit. One view could slow a surge. |
| Several views that get through rows at some speed by the clock | A starved view is as slow as a careless one. Telling them apart means stopping input for 10 s whenever two views turn careless. |
| Views whose operators are cheap for each update | A join that explodes is cheap at every operator. |
| **Several views that need little work for each row of their tables** | Chosen. Starving a view does not change its work. One view alone is still never waited for. |

The limit is 50 µs of a thread for a narrow row. Once there is an overload the slowest view is waited for too, or it would fall behind at the pace of the second slowest.

## Counts

The simulation (`crates/log/src/tests/flow_control/overload.rs`) has ten cheap views, and some that share the one thread. It is deterministic.

| µs for a row | input | worst lag before | after | rows accepted before | after |
| --- | --- | --- | --- | --- | --- |
| 2, 3, 3, 8 | 480,000 a second for 300 s | 299 s | 20 s | 144 M | 17 M |
| 5, 10, 10, 20 | a bulk load for 300 s | 282 s | 21 s | | |
| 2, 2, 45 | 480,000 a second for 300 s | | 5.5 s, and the third lags | | 50 M |
| one of 5, 40 or 1,000 | 200,000 a second for 60 s | | it lags | | all |
| 300, 1,000, 5,000 | 200,000 a second for 120 s | | they lag | | all but 0.36 M |
| 5, 1,000 | the same | | they lag | | all but 1.1 M |

These are single runs with one thread for each worker, on a machine with about three runnable threads for each core, so only the counts mean much.

| run | before | after |
| --- | --- | --- |
| The flood of nine views | 3 suspended in 20 s, no 429 | None suspended in 120 s, 623 batches got 429 |
| The same for 60 s on a cluster of two shards | 43.8 M rows, no 429; four views hardly moved | 2.4 M rows, 358 batches got 429; three views were still up to 58 s behind |
| A bulk load for 75 s under 560 cheap and 40 costly views | 2.9 M rows; 25 views over 10 s behind, the worst by 51 s | 2.7 M rows; the worst was 2 s behind |
| One careless view at 200,000 rows a second for 20 s | No 429 | No 429 |

## What failed on the way

- Judging once a second let in 2.7 million rows before input stopped. Views that have just got stuck now bound the waiting rows to a million for 2.25 s.
- Allowing every awaited view 50 µs for the tick in hand let three careless views refuse 3.5 million rows, since each had to be served for seconds to prove its cost, and the last was waited for alone.
  A view that has completed nothing now gets 20 µs, and is waited for only with others. That left 0.36 million.
- Forgetting a view's work at each review that found it under a second behind hid its first second of being stuck, and four stuck views cost 320,000 refused rows. They now cost none.

## What it still gets wrong

- A view that alone cannot keep up lags, and is suspended if there is no room for that, however reasonable it is. That is the price of promise 6.
- Two or more views that turn careless together can hold back input for a few seconds. Before, they held it for under one.
- Root shards see no rows, so an overload of a minority of views in their work alone is not found.
- Light input admits one whole segment in 40 ticks, which under a flood was 24,000 rows a second and not 2,500. On the crowded machine the three costliest views could do little more, and were 90 s behind after 120 s.
