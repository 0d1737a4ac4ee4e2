# Each of a series of purges replays more of the log

**This bug is open.** No fix has been tried.

**How it showed.** With seed 903 of the history checker, three purges a minute apart each started the workers of two shards from the same snapshot. It was 56, 120 and 184 s old, although newer ones had been published.
A rolling restart waited for the last two rebuilds, and took 181 s. On a lightly loaded cluster, a purge every 4 s shows the same growth, and one every 20 s replayed at most 96 s. It costs only time.

**Cause.** A purge begins a new build but keeps the `base` of the old one. `choose_start` in `crates/cluster/src/placement/recovery.rs` joins that build as long as the log has its snapshot, and joining pins the snapshot again.
By reading, only the limit of two hours on a pin ends that. What held the pin for a minute between the purges of seed 903 was not traced.

**Test.** `testing/known_issues/found/found-673-repeated-purges-replay-ever-more.py`.
