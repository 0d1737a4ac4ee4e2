# What the fixes cost

Each bug's entry says what its own fix costs. This page has the sum for the main job, and the costs that are most likely to be noticed.

## The main job

Release 0.1.0 and commit 210e1011 took turns at `deltaflow bench --rate 400000 --warmup 10 --seconds 25`, three times each, on an idle machine with 32 cores.
That commit has the fixes of lost rows, wrong views, security and connectors, but not those of the last resort or of ill workers. All six runs gave the right answers.

| | p50, ms | p99, ms | worst, ms | cores | peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 80, 82, 84 | 120, 119, 120 | 160, 147, 162 | 5.3, 5.6, 5.6 | 2.3, 2.3, 2.4 |
| with the fixes | 86, 84, 85 | 123, 123, 122 | 132, 138, 196 | 6.1, 6.0, 6.0 | 2.3, 2.3, 2.4 |

So the job takes about 8% more CPU, and its p99 is 3 ms longer. We did not find out which fixes account for that, and did no tuning.

## Elsewhere

- If one witness is down and another restarts, the cluster [waits for the missing one or for an operator](bug-commit-01-a-machine-forgets.md).
- Views that could harm each other [no longer share a plan](bug-views-03-suspended-for-other-rows.md), so their work grows with their number.
- A batch of deletes for a table without a key [may read the whole table](bug-http-11-delete-misses-an-equal-row.md).
- A PostgreSQL source [reads the catalog before each commit](bug-connectors-04-publication-changed-back.md), and takes a new snapshot after some harmless statements.
- A process that used to run on over its budget now [refuses rows and suspends views](bug-memory-18-state-that-cannot-spill.md).
