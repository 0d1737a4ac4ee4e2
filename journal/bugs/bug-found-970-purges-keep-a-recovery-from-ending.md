# Frequent purges keep a recovery from ending

**Who found it.** The history checker, with `--facts`, whose client purges a small table every 8 to 30 s. [The journal](../checking-the-promises.md#the-runs-on-9621a35d) has the runs.

**How it showed.** After all nodes had been killed, the workers had about three minutes of the log to replay. Each purge then ended that replay, in the second in which it was committed, and the next began from the same snapshot.
No view answered until the purges stopped. It breaks promise 6, by which a cluster resumes by itself. It costs only time.

**Cause.** Two rules meet in `crates/gateway/src/session/purge.rs`, and each has a good reason.

1. `least_purge_method` turns any purge into a rebuild if a shard has no working replica, since its rows may be what stops the workers. A replica whose tables are over 7 s behind does not count as working, even while it gains on the log.
2. `base_of_rebuild` keeps the former base while no replica is ready, so that subscribers can resume. So each replay is longer than the last, and a cluster that has once lost this race is ever less likely to win it.
   The fix of [found-673](bug-found-673-repeated-purges-replay-ever-more.md) left out this case.

**Reproduction.** `found-970-purges-keep-a-recovery-from-ending.py`, on one shard. On both 2e640c55 and 9621a35d, twelve purges of an empty table had the workers rebuilt, and the view answered only once they had stopped, after 100 s.
Without the purges it answered after 60 s. Each of those is one run on a busy machine. Two earlier forms of the script, one with `serve` and one whose rebuild took about 10 s, did not show the bug.

**Why it is open.** It was found after the last change to the engine. The cure to try first is to count a replica as working while its replay moves, which its reports already say.
A purge would then wait for the replay or be refused, and only `PURGE REBUILD` or a replica that stands still would start it again. That has not been tried.
