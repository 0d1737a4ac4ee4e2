# Each of a series of purges replays more of the log

**Who found it.** The history checker. The known issues listed it as K51.

**How it showed.** With seed 903 of the history checker, three purges a minute apart each started the workers of two shards from the same snapshot. It was 56, 120 and 184 s old, although newer ones had been published.
A rolling restart waited for the last two rebuilds, and took 181 s. On a lightly loaded cluster, a purge every 4 s shows the same growth, and one every 20 s replayed at most 96 s. It costs only time.

**Cause.** A purge begins a new build but keeps the `base` of the old one. `choose_start` in `crates/cluster/src/placement/recovery.rs` joins that build as long as the log has its snapshot, and joining pins the snapshot again.
By reading, only the limit of two hours on a pin ends that. What held the pin for a minute between the purges of seed 903 was not traced.

**Why it was left at first.** Every shard of a pool must start from the same snapshot, and they agree only because each reads `base` from the catalog.

| option | why not |
| --- | --- |
| Applying a purge clears or moves `base`. | Each process applies the log to its own catalog. In a cluster of mixed versions, old and new workers would derive different builds from the same log, and shards of different builds exchange nothing. It would need a new cluster version. |
| A worker that finds `base` old begins a new build instead of joining. | The catalog does not record whether a build has chosen its own `base` or has kept it across a purge. So a worker that comes late would end a build that the other shards have nearly finished, and a slow build could be ended again and again. Recording that changes a stored format. |
| The gateway commits an `Edit::Rebuild` for each pool together with the purge. | Every version understands that edit, so this is the one to try first. But `PURGE` is the way out when no worker can start, and it would then also have to read the log's manifest, pin a snapshot, list the pools, and do so again whenever its commit is retried. |

The simulation could check none of them. It deals no purges, and its workers have no engine and never call `choose_start`. Since the bug costs only time, recovery was left as it is.

**Fix.** The gateway commits one `Edit::RestartFrom` with the purge, which gives every pool the log's present base. It leaves that out if no replica is ready or the base cannot be read in 3 s, so a purge needs no more than it did.

**Test.** `the_shards_of_a_purge_with_a_rebuild_start_from_the_base_that_comes_with_it` in `crates/cluster/src/tests/failover/purges.rs`.
