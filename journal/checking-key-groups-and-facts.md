# Checking key groups, versions, sinks into tables, imports and moments

**The problem.** Key groups and swept top-k's change how state under one key is stored, and the oracle's random queries rarely put several operators under one key.
The history checker knew nothing of version columns, sinks into tables, imports or restores to a moment. An earlier attempt, which was not kept, had wrong answers in all but the imports.

## The oracle's `key_groups`

Every table has the same seven columns, and so has every subquery, so any relation can be built on any other. A script draws a few relations that most of its views share.
It has keys of eight kinds, with one column or two, and retentions on both sides of the five minutes at which the planner changes its mind. Besides rows it has purges, shorter retentions,
new columns, runs of ticks that nobody waits for, crashes, and a view that overflows and then stands still while the others go on.

| what was tried | result |
| --- | --- |
| Up to 400 keys at a time, often | A seed took 16 s of CPU in the `dev` profile, of which PostgreSQL had 4%. |
| Up to 60 or 80 keys, and more in one script in 25 | A seed takes about 4.5 s. This was kept, since rare orders of events matter more than sizes: the rig makes blocks and pieces tiny. |
| Dropping views and creating others as separate changes of the catalog between two ticks | On 46cab0f3, 3 of about 180 scripts gave wrong answers, and some hung, all on shards. |
| The same in one change | No failure in 330 scripts on 46cab0f3. |
| A lookup at the very tick after which a column was added | The rig probes the table's former snapshot, and panics. A tick now follows each `ADD COLUMN`. The history checker's probers cover this on the real program. |

A log makes at most one change of the catalog for each tick, and `Install` says that shards cannot drop a view and then install one at the same time. The rig delays the drop of a view to the next tick for that reason,
but it lets go at once of the nodes of a view that is still backfilling. That is the likely cause of the wrong answers above. It was inferred from the three scripts, and not proved by shortening one.

The first version also hung in about one script in 40: a crash waited for a checkpoint that the failed view held up, and that view's repeated reports kept the rig's timeout from ever passing.
This looked like a busy machine for half an hour. No replica now crashes while a view is failing, so that combination is not covered.

### What it found

About 3,700 runs of scripts on successive builds of the key group and the sweeps, over half of them tilted towards one of the two, gave one wrong answer, and that was in older code. `min(v)` kept a row that had come and gone within one time.
With that script's view alone, 4 of 100 sets of sizes and faults showed it, all with times that are cut up, and two on a single shard.
The queue hands over the rest of a time in any order, to be taken in one step, and `NettedSteps::stage_each` cut it into several. A retraction then came a step before its addition.
With the additions put first, none of 400 failed.

A build with temporary counters showed that the scripts reach the new paths. In 400 scripts, the number of worker threads that took each was:

| path | threads |
| --- | --- |
| A stream numbers its rows, and has plain ones beside them | 10,018 and 5,324 |
| It is restored with its ids, or into plain rows | 2,589 and 1,946 |
| A `DISTINCT` is counted by id | 1,815 |
| A top-k cuts its groups, runs dry, or recalls its cutoffs after a restart | 479, 198 and 112 |
| A numbered stream gets a retraction of a row that has not expired | none |

## The history checker

`--barcodes`, `--facts`, `--imports` and `--moments` are off by default, and CI does not use them: they have had too few runs to be sure that they never fail by chance.
The oracle for versions and sinks is a few dictionaries. Its purges name keys, since nothing could be said of a key after a purge by another column that may have run twice.

The first run with imports on shards found a wrong answer. Three imports were committed in one tick after an outage, and their steps were laid end to end, so one of 2,000 rows showed a millisecond before its stamp.
A tick now takes one import. A later run found that the steps of an import in the first tick after an outage counted as part of that outage, so a subscriber that resumed from one got 410. That is mended too.

## Twenty minutes on 6a668603

```sh
testing/promises/run --shape shards --barcodes --imports --facts --moments 4 --light --memory 48MiB --ignore memory \
    --seconds 1200 --rate 3000 --check-seconds 45 --overlap 2 --ddl-every 6 --seed 11
```

This was a `dev` build at a low priority, beside a full CI. It had 124 faults, 37,962 batches and 832 definitions. Up to 103 MiB of state had spilled, and 199 key tables turned into runs.
**No answer was wrong and no row was lost**, in 20,436 totals, 20,804 answers of views, 207 reads of versions, 265 of sinks' tables and 24 of restored moments. Only six answers were recomputed just after a purge.

**The run failed the check `recover`, once in 19 recoveries.** After all nodes had been killed, the cluster was not well for the four minutes that are allowed. It committed about 90 ticks in three and a half minutes, etcd kept losing its leader, and it recovered later by itself.
The machine's load was up to 330, and etcd's threads had waited eleven seconds for a core for each second that they ran. So starvation is the likely cause, but that is not proved.
The budget of 48 MiB was not kept, as the contract allows. No worker or gateway passed 159 MiB.
