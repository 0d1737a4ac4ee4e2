# What the fixes cost

Each bug's entry says what its own fix costs. This page has the sum for the main job, and the costs that are most likely to be noticed.

## The main job

Release 0.1.0 and a later commit took turns at `deltaflow bench --rate 400000 --warmup 10 --seconds 25`, three times each, on an idle machine with 32 cores. That was done four times.
Commit 210e1011 has the fixes of lost rows, wrong views, security and connectors. Commit 426491e1 also has those of memory, of ill workers and of upgrades, but not the last ones
that attacks on them led to. Commit c6e07695 has most of those, but none after found-410. All eighteen runs gave the right answers.

| | p50, ms | p99, ms | worst, ms | cores | peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 80, 82, 84 | 120, 119, 120 | 160, 147, 162 | 5.3, 5.6, 5.6 | 2.3, 2.3, 2.4 |
| 210e1011 | 86, 84, 85 | 123, 123, 122 | 132, 138, 196 | 6.1, 6.0, 6.0 | 2.3, 2.3, 2.4 |
| 0.1.0, the second time | 77, 77, 79 | 114, 111, 116 | 157, 126, 129 | 4.9, 4.9, 5.0 | 2.3, 2.3, 2.3 |
| 426491e1 | 79, 78, 79 | 116, 114, 113 | 127, 139, 182 | 5.4, 5.1, 5.3 | 2.4, 2.4, 2.4 |
| 0.1.0, the third time | 74, 75, 75 | 111, 110, 111 | 126, 119, 121 | 4.4, 4.8, 4.8 | 2.3, 2.3, 2.3 |
| c6e07695 | 76, 76, 78 | 113, 111, 114 | 124, 120, 153 | 4.9, 4.7, 5.0 | 2.4, 2.3, 2.4 |
| 0.1.0, the fourth time | 75, 76, 77 | 114, 111, 115 | 161, 119, 209 | 4.9, 4.8, 5.2 | 2.3, 2.4, 2.4 |
| ae3ed387 | 75, 76, 76 | 111, 110, 111 | 134, 130, 142 | 5.2, 5.0, 5.0 | 2.4, 2.4, 2.4 |

So the job takes 3 to 8% more CPU, and its p99 is at most 3 ms longer. We did not find out which fixes account for that, and did no tuning.

### The fixes of 0.4.0

Commits d3a58c7e and 7c511c39 took turns at `deltaflow bench --rate 400000 --seconds 25 --barcodes --lateness 15 --retention 20 --warmup 25`, without and with `--nodes 12`, three times each, on an idle machine with 32 cores.
All twelve runs took the full rate and gave the right answers. The later commit lacks the fixes whose ids begin with `inflow`, `query`, `record` and `windows`.

| | p50, ms | p99, ms | worst, ms | cores | peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| d3a58c7e, one process | 79, 85, 82 | 117, 123, 155 | 141, 147, 242 | 5.4, 6.0, 5.7 | 3.1, 3.2, 3.1 |
| 7c511c39, one process | 83, 81, 84 | 122, 118, 127 | 171, 137, 163 | 5.7, 5.6, 5.9 | 3.2, 3.1, 3.2 |
| d3a58c7e, twelve nodes | 98, 90, 94 | 148, 131, 143 | 184, 181, 189 | 15.0, 13.2, 14.1 | 7.9, 7.7, 7.8 |
| 7c511c39, twelve nodes | 91, 89, 93 | 133, 132, 135 | 153, 167, 165 | 13.5, 13.2, 13.3 | 7.8, 7.8, 7.8 |

No cost shows, though three runs could hide a few percent. The cluster's better figures are no gain: the host's other tenants took more from the earlier commit's runs.

Elsewhere, [several lists in one group](bugs/bug-query-02-several-lists-are-slow.md) take ten to thirty times as long, and `deltaflow load` reads a new file two or three times.

### The fixes of 0.5.0

Commits 72a31b1b and 745fb1d4 took turns at the same two commands, three times each, on an idle machine with 32 cores. All twelve runs took the full rate and gave the right answers.
The later commit lacks versions and sinks into tables.

| | p99, ms | cores | steady memory, GB |
| --- | --- | --- | --- |
| 72a31b1b, one process | 119, 121, 118 | 5.84, 5.56, 5.75 | 2.9, 3.0, 2.9 |
| 745fb1d4, one process | 127, 119, 124 | 6.21, 5.69, 6.00 | 3.0, 3.0, 2.9 |
| 72a31b1b, twelve nodes | 145, 131, 133 | 13.76, 13.48, 13.49 | 7.4, 7.2, 7.1 |
| 745fb1d4, twelve nodes | 151, 136, 147 | 14.67, 14.14, 14.90 | 7.5, 7.2, 7.4 |

The cluster's median cores rose by 9%, and the ranges do not overlap. Its links now use TLS by default, which an earlier measurement put at 4%. One process rose by 4%, and in each of the three pairs.
We did not profile either, so the rest has no known cause.

745fb1d4 also ran `deltaflow bench --rate 400000 --barcodes --hold 200000000 --steady --live-parcels 16700000 --seconds 40 --replan busiest --lookups 100 -- --memory 32GiB` once, with the right answers.
It took 10.8 cores and 35.3 bytes of state a scan, with a p99 of 375 ms. One run of 72a31b1b on another day had 9.9 cores, 35.7 bytes and 290 ms. The two were not run in turn, so they say little about a change.

## While nodes fail

The referee ran three times on commit e45dea68, with twelve nodes on one idle machine, for 45 s at 400,000 scans a second, with `--faults kill,pause,cut`. Each run passed.
The p99 was 289, 606 and 624 ms, and the slowest row took 434, 687 and 679 ms. On 0.1.0 the slowest row of that test took 629 ms, but the two were not run in turn.

It ran three more times on dcd3ce08, which lacks the fixes from found-560 on and the later fixes of some older bugs, and passed each time. The p99 was 385, 117 and 139 ms, and the slowest row took 636, 161 and 348 ms.
On that commit it also passed once on one process and once on two shards, with rows expiring, at 100,000 scans a second and without faults.

## Elsewhere

- If one witness is down and another restarts, the cluster [waits for the missing one or for an operator](bugs/bug-commit-01-a-machine-forgets.md).
- Views that could harm each other [no longer share a plan](bugs/bug-views-03-suspended-for-other-rows.md), so their work grows with their number.
- A batch of deletes for a table without a key [may read the whole table](bugs/bug-http-11-delete-misses-an-equal-row.md).
- A PostgreSQL source [reads the catalog before each commit](bugs/bug-connectors-04-publication-changed-back.md), and takes a new snapshot after some harmless statements.
- A process that used to run on over its budget now [refuses rows and suspends views](bugs/bug-memory-18-state-that-cannot-spill.md).
- When the errors of all views fill their share of memory, [a view that gains as few as two hundred more can be suspended](bugs/bug-found-580-errors-of-hundreds-of-views.md), and not only those with the most.
- `serve` syncs its log twice for each tick.
- A subscription to `*` [ends with `history_gone` whenever a view is created](bugs/bug-found-58-resume-all-after-a-new-view.md).
- A live query is [stopped if one step of its backfill takes about half a minute](bugs/bug-upgrade-04-slow-live-query-blocks-the-takeover.md), as it may when scores of them start on one worker thread.
- Large reads [get 429 while slow readers fill their share of memory](bugs/bug-memory-27-slow-readers.md).
- A batch may be [a sixteenth of `--memory`](bugs/bug-found-352-batches-ignored-the-budget.md), and at least 20 MiB, so one of 64 MiB needs a budget of 1 GiB.
- A transaction may take [24 MiB of a budget of 256 MiB](bugs/bug-found-480-large-transactions-under-a-small-budget.md), and one of 64 MiB needs 496 MiB. Under less than 2 GiB, fewer large ones may be open at once.
- Under less than 2 GiB, a large batch or transaction [moves state to disk](bugs/bug-found-353-heavy-input-of-wide-rows.md) for 15 s. So does [its replay](bugs/bug-found-641-replay-of-large-transactions.md), which makes such a restart about 1.5 s slower.
- A budget of 256 MiB has room for [about 21,000 producers](bugs/bug-found-221-producers-fill-a-small-budget.md), and each GiB for about [9,000 idle connections](bugs/bug-found-320-idle-connections.md).
- A large batch may wait while [other tokens' unfinished uploads are moved to the gateway's disk](bugs/bug-found-492-stalled-upload-keeps-out-large-batches.md).
- Each GiB has room for [about 10,000 unfinished requests](bugs/bug-found-473-unfinished-requests.md), and one limited token for about half of them. Further ones get 429. When memory is short, connections that pause in long headers are closed, and so are unused ones at a server without a token.
- A worker that is over its budget [slows heavy input](bugs/bug-memory-33-marrow-under-a-small-budget.md). In 512 MiB, about a third of Marrow's 50,000 scans a second are admitted.
- After a `PURGE`, [both replicas of each shard](bugs/bug-found-360-slow-worker-holds-up-a-rebuild.md) compute the views.
- A restart or a resize [waits while one replica keeps finishing new views late](bugs/bug-found-349-caught-up-amid-new-views.md).
- On several shards, roles' ad-hoc queries [wait for up to 135 s](bugs/bug-found-250-slow-ad-hoc-queries-in-turn.md) once they have prevented checkpoints for a minute.
- A Kafka source [fetches less at a time](bugs/bug-connectors-20-a-batch-that-expands-too-far.md) under a small budget, and the program wraps eight internal functions of librdkafka, whose version is therefore pinned. It [refuses a whole batch](bugs/bug-found-620-false-lengths-and-offsets-of-records.md) if one of its records has a false length or offset.
- A Kafka source [starts again from its committed offsets](bugs/bug-found-571-default-whose-size-varies.md) if defaults that it has to compute again have more than doubled in size.
- With less than 2 GiB, [ticks are smaller](bugs/bug-found-353-heavy-input-of-wide-rows.md). Sequencers with 256 MiB admit about half a million live rows a second for each shard.
- [A long statement gets 429](bugs/bug-found-348-planning-copies-a-long-constant.md) while its gateway is over its budget, and so does [a very large answer](bugs/bug-found-393-many-queries-of-long-rows.md) at a gateway whose disk is full.
- `deltaflow load` sends a batch that is too large in [80 or more round trips](bugs/bug-found-394-very-wide-parquet-rows.md).
- If it cannot read a Parquet file's first batch at once, it [first asks the engine up to 256 questions for each batch](bugs/bug-found-660-file-with-an-unreadable-column.md). A file of two million rows that took 6 seconds then took over 90.
- A PostgreSQL source [counts as stalled](bugs/bug-found-670-source-that-waits-after-an-alteration.md) while its snapshot has waited more than 15 s for a long transaction upstream, or for the next rows that pass a filter.
- A PostgreSQL source with a `regclass` column [takes a snapshot](bugs/bug-found-331-name-that-another-object-has.md) when a sequence is altered or a plain index is rebuilt, anywhere in its database.
  One with `regrole` or `aclitem` takes a snapshot when any role is altered. It may take one when PostgreSQL's statistics are reset, as may one with `regproc`.
- A write or a recursion [fails once a date passes the year 199,999](bugs/bug-found-510-timestamps-beyond-the-year-262142.md).
- A view with many window functions over text [may compute them twice](bugs/bug-found-561-many-windows-over-a-long-value.md), and a few with a dozen calls or more over long strings are now refused or suspended at once.
- The limits that follow `--memory` brought two bugs: [found-471](bugs/bug-found-471-frames-too-large.md) and [found-492](bugs/bug-found-492-stalled-upload-keeps-out-large-batches.md), of which the second has been fixed except on a nearly full disk. Those limits stay, because without them processes overran their memory.
- A limited token's batch whose defaults and constraints take over 10 s [gets 429](bugs/bug-found-624-slow-default-keeps-others-waiting.md) while another's waits for its room, however often it is resent. When it is resent, it [waits behind another token's slow batch](bugs/bug-found-745-resent-input-waits-without-limit.md) for 20 s, and twice as long each further time.
- A definition may [wait for up to 5 s at a time](bugs/bug-found-671-unrelated-definitions-fail-an-alteration.md) while another transaction at its gateway commits definitions and rows.
- [Tables and plain views are limited](bugs/bug-found-736-plain-views-are-not-limited.md) to 4,096 and 16,384 for each 256 MiB.
- Regular expressions are [compiled repeatedly](bugs/bug-found-627-compiled-patterns-are-outside-the-budget.md) if those that one thread uses take over 16 MiB, or [if those of all threads](bugs/bug-found-629-patterns-of-many-workers.md) take over a 32nd of `--memory` and over 32 MiB. With 24 workers under 256 MiB, views whose large patterns differ for each row took up to 2.7 times as much CPU time. Under 1 GiB, a join with 3,000 small patterns took 2.5 times as much.

## The tree of reservations, erasure and checks in releases

The same two commands ran alternately on d3a58c7e and 95f6441e. Median cores rose by 8% in one process and by 5% in the cluster, and latency hardly changed.
The ranges overlap, and we did not measure each change by itself. The cluster's second round on 95f6441e waited 82 s for the host's cores, where the other rounds waited 1 to 13 s.

| commit | mode | round | p50 ms | p99 ms | worst ms | cores | peak MB | all answers right |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d3a58c7e | one process | 1 | 80 | 120 | 250 | 5.64 | 3,198 | yes |
| d3a58c7e | one process | 2 | 83 | 122 | 152 | 5.75 | 3,211 | yes |
| d3a58c7e | one process | 3 | 85 | 120 | 163 | 6.10 | 3,273 | yes |
| 95f6441e | one process | 1 | 84 | 120 | 142 | 5.93 | 3,228 | yes |
| 95f6441e | one process | 2 | 84 | 122 | 146 | 6.23 | 3,277 | yes |
| 95f6441e | one process | 3 | 86 | 126 | 165 | 6.24 | 3,233 | yes |
| d3a58c7e | cluster | 1 | 91 | 135 | 158 | 13.94 | 7,801 | yes |
| d3a58c7e | cluster | 2 | 93 | 140 | 169 | 13.85 | 7,873 | yes |
| d3a58c7e | cluster | 3 | 95 | 149 | 370 | 14.27 | 7,884 | yes |
| 95f6441e | cluster | 1 | 92 | 135 | 153 | 13.74 | 7,938 | yes |
| 95f6441e | cluster | 2 | 109 | 210 | 304 | 15.54 | 8,225 | yes |
| 95f6441e | cluster | 3 | 96 | 145 | 178 | 14.63 | 7,888 | yes |
| d3a58c7e | one process | median | 83 | 120 | 163 | 5.75 | 3,211 | |
| 95f6441e | one process | median | 84 | 122 | 146 | 6.23 | 3,233 | |
| d3a58c7e | cluster | median | 93 | 140 | 169 | 13.94 | 7,873 | |
| 95f6441e | cluster | median | 96 | 145 | 178 | 14.63 | 7,938 | |

## Room for copies, bundled histories and counted snapshots

The same comparison, of d3a58c7e with 7a7f7ac3. No median passes the older build's range, which one round on a busy host may have widened. The host measured 3% more CPU over both modes.

| commit | mode | round | p50 ms | p99 ms | worst ms | cores | peak MB | all answers right |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d3a58c7e | one process | 1 | 85 | 131 | 174 | 6.17 | 3,154 | yes |
| d3a58c7e | one process | 2 | 86 | 125 | 160 | 6.16 | 3,294 | yes |
| d3a58c7e | one process | 3 | 85 | 125 | 163 | 6.15 | 3,196 | yes |
| 7a7f7ac3 | one process | 1 | 83 | 120 | 149 | 5.82 | 3,159 | yes |
| 7a7f7ac3 | one process | 2 | 83 | 121 | 135 | 5.81 | 3,234 | yes |
| 7a7f7ac3 | one process | 3 | 86 | 127 | 150 | 6.25 | 3,233 | yes |
| d3a58c7e | cluster | 1 | 92 | 133 | 174 | 13.56 | 7,767 | yes |
| d3a58c7e | cluster | 2 | 97 | 146 | 154 | 14.31 | 7,837 | yes |
| d3a58c7e | cluster | 3 | 93 | 137 | 177 | 13.76 | 7,715 | yes |
| 7a7f7ac3 | cluster | 1 | 91 | 133 | 175 | 13.56 | 7,753 | yes |
| 7a7f7ac3 | cluster | 2 | 94 | 141 | 157 | 14.38 | 7,793 | yes |
| 7a7f7ac3 | cluster | 3 | 93 | 134 | 156 | 14.24 | 7,921 | yes |
| d3a58c7e | one process | median | 85 | 125 | 163 | 6.16 | 3,196 | |
| 7a7f7ac3 | one process | median | 83 | 121 | 149 | 5.82 | 3,233 | |
| d3a58c7e | cluster | median | 93 | 137 | 174 | 13.76 | 7,767 | |
| 7a7f7ac3 | cluster | median | 93 | 134 | 157 | 14.24 | 7,793 | |

## Marrow in 1 GiB

`deltaflow bench --rate 50000 --seconds 120 --warmup 5 -- --memory 1GiB` ran alternately on d3a58c7e and 0b52961b, on an idle machine with 32 cores. All six runs took the full rate, and all 600 views were right.
Deferred batches are those that `/metrics` counted as answered with 429. Each run also had 115 to 117 refused rows, since the load includes some that are too late.

| | deferred batches | p99, ms | worst, ms | cores | peak, MB |
| --- | --- | --- | --- | --- | --- |
| d3a58c7e | 4,111, 0, 0 | 10,890, 96, 99 | 12,070, 118, 190 | 1.91, 2.05, 2.08 | 1,136, 1,117, 1,123 |
| 0b52961b | 0, 0, 0 | 97, 96, 95 | 116, 135, 110 | 2.16, 2.09, 2.00 | 1,024, 1,016, 1,017 |

## Savepoints as copies, and a thread that measures memory

The two commands for the main job ran alternately on d3a58c7e and 6b8c332d, and on another occasion on d3a58c7e and 3de72194. All answers were right. The host measured 1% more CPU for 6b8c332d over both modes.

| | p99, ms | cores |
| --- | --- | --- |
| d3a58c7e, one process | 124, 123, 122 | 5.67, 5.97, 5.52 |
| 6b8c332d, one process | 123, 124, 123 | 5.79, 5.62, 5.96 |
| d3a58c7e, twelve nodes | 133, 133, 138 | 13.35, 13.17, 13.47 |
| 6b8c332d, twelve nodes | 135, 135, 134 | 13.43, 13.50, 13.32 |
| d3a58c7e, one process, the other occasion | 131, 127, 129 | 6.40, 6.21, 6.25 |
| 3de72194, one process | 123, 120, 134 | 6.16, 6.03, 6.50 |
| d3a58c7e, twelve nodes, the other occasion | 150, 142, 272 | 14.55, 14.51, 14.56 |
| 3de72194, twelve nodes | 140, 146, 137 | 14.80, 15.23, 14.43 |
