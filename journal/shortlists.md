# A shortlist for each group of a top-k

**Problem.** A top-k [sorted every change](top-k.md), looked its groups' winners up in runs, and wrote a run of winners at each tick. Whenever one winner left, it wrote its deferred losers as a run and searched all their runs.
That was 1,200 to 1,600 ns for a change, and a quarter to a third of the operators' time on Marrow, `depot_dashboards` and `unhinted_operations`. Yet most changes are to rows that are nowhere near winning.

**Options.**

| option | why, or why not |
| --- | --- |
| Remember only each group's last winner. | It spares the sort. But where winners keep leaving, as the oldest row or the highest count does, every tick still reads runs. |
| A tree in memory for each group, as the state itself. | It cannot spill, and needs checkpoints and earlier times of its own. |
| A cache of each recent group's winners and some runners-up, in front of the same arrangements (chosen). | It can be dropped at any moment, so vast limits, wide rows and small budgets take the old path. |

**How it works.** A change costs one probe and one comparison of 64-bit heads. Those that fall within their lists are sorted and merged, and the rest are only put by, unsorted, until they make a large run.
A list starts with four runners-up. Each time that it runs short it keeps twice as many, up to 32, or enough for eight steps like the one that emptied it.
We first meant to size it by the changes that reach it. A longer list is reached by more changes, though, so that would have grown until it held the whole group.

A row leaves a list when it has expired, and not when its retraction comes. That retraction only draws attention to the group. Otherwise a refill, which does not see expired losers, and a list, which would, could disagree in the middle of a time.

Where groups are many and seldom come back, the lists fill without being used. They are then dropped, and sixteen times as many changes take the old path before the next try.

**Measured** in turn with 22b5ea65, [in single runs on a crowded machine](groups-in-place.md#how-it-was-measured), in cores:

| operator | before | after |
| --- | --- | --- |
| Marrow: the top 3 hubs of each region, by a count that keeps changing | 0.060 | 0.009 |
| Marrow: the top 40 of 9,000 devices | 0.030 | 0.016 |
| Marrow: the soonest promise on each of 12,000 routes | 0.073 | 0.040 |
| `depot_dashboards`: the top 5 customers of each manager | 0.127 | 0.032 |
| `depot_dashboards`: the oldest scan in each hub | 0.129 | 0.054 |
| `unhinted_operations`: the oldest scan in each of 2,800 groups | 0.285 | 0.171 |
| `unhinted_operations`: the heaviest scan of each parcel, where lists are of no use | 0.318 | 0.271 |
| all the top-k of `depot_dashboards`, while its other operators went from 3.58 to 2.89 | 1.83 | 0.98 |
| all those of `unhinted_operations`, while the others went from 3.45 to 3.34 | 2.13 | 1.37 |
| all those of `unlike_views`, side by side and with [warm blocks](reusing-warm-blocks.md), while the others went from 3.32 to 2.50 | 1.05 | 0.38 |

**What it costs.** The lists count against the same limit as a sum's cache. The top 1 of 12,000 routes grew from 19 MB to 32. Deferred losers wait for up to 256 chunks and not 32, within the same half megabyte.

**What did not help.** Reading groups of up to 320 rows whole, and not 64, left the 2,800 groups at 0.161 cores against 0.162. Some group runs short there at every tick, so its losers are still written at every tick.

**Not timed by themselves.** A top 1 now finds each group's best addition before it sorts a batch to prune it, and no retraction is sorted. Runners-up that no change comes between are copied without being compared.

**Limits.** `rank` and `dense_rank` have no lists, since their winners are not bounded. An operator that has gone idle keeps its lists until its next step.
