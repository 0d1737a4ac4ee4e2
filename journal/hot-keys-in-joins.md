# A hot key in a join of two large tables

**Problem.** With 30% of the rows on one key, the busiest worker should do at most 1.25 times the mean, with no hint, and when the key moves.
Aggregates are safe, since each worker sums its own rows first, and so are joins with a small table, which is copied. That leaves a join
of two large tables, where both sides are sent by key.

**How we knew.** A throwaway driver ran `SELECT g, sum(v * w) FROM facts JOIN things USING (k) GROUP BY g` on 8 workers: 1,000,000 things,
and 400 ticks of 20,000 facts and 1,000 changed things. The hot key moves halfway. We read each worker thread's CPU time, and give the worse
half's ratio. One run each, on a 32-core machine with a load average of 30 to 60. Even with no hot key the ratio is 1.12.

**Options**, with 30% on one integer key:

| option | busiest / mean | CPU | state | CPU with no hot key |
| --- | --- | --- | --- | --- |
| send both sides by key | 1.38 | 9.1 s | 130 MB | 9.6 s |
| facts stay, and every worker has all the things (earlier runs, where the first option took 7.9 s and 8.9 s) | 1.07 | 14.0 s | 216 MB | 16.0 s |
| find hot keys in a 1/1,024 sample; their facts stay and their things are copied; the rest go by key | 1.09 | 13.6 s | 184 MB | 15.2 s |
| scatter each key's facts over 2 neighbouring workers, which both have its thing | 1.22 | 10.9 s | 154 MB | 11.8 s |
| the same over 3 | 1.17 | 11.7 s | 173 MB | 12.6 s |

The ratio in other cases:

| case | by key | sampled | over 2 | over 3 |
| --- | --- | --- | --- | --- |
| text keys | 1.37 | 1.04 | 1.15 | 1.09 |
| 50,000 things | 1.33 | 1.06 | 1.18 | 1.16 |
| a maximum and a distinct count as well | 1.28 | 1.04 | 1.13 | 1.13 |
| 70% on one key | 1.83 | 1.08 | 1.39 | 1.23 |

**Wrong guesses.** We expected the hot worker to do three times the mean, as it gets three times the rows. But those rows are the cheap ones:
a tick's worth of them is one lookup. And we expected detection to beat a blind scheme, since it only copies what is hot. It balances best, but
a key that turns hot must find its rows again, so every fact is stored twice and probed three times.

**Choice.** Scatter over three workers in eight. It is two routes and no state: nothing is detected, so nothing migrates when the key moves. The
planner uses it only where a busy side has to be sent and isn't unique on the key, which none of Marrow's joins is.

It buys balance, and not yet speed. At 30% the busiest worker's own time is no less than before (0.79 s and 0.89 s for the two halves, against 0.70 s
and 0.87 s), and the join costs about 30% more CPU whether or not a key is hot. At 70% that worker gains 12 to 17%. Look again if cores matter more
than balance for such joins: `may_have_hot_keys` is the one switch.

**Later.** We looked again when a workload without hints joined its scans with a second stream, of bookings. The two salted copies of the bookings
each held 1.7 to 2.0 million rows, more than any other arrangement, at a time when 0.6 million scans had arrived. A lookup into a second stream is no
longer salted. A side counts as a stream if its rows expire, or if it changes at more than a quarter of the other side's rate.
