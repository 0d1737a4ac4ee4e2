# Slow ad-hoc queries in turn prevented every checkpoint

**How it showed.** It was found by reading, as a sibling of [found-110](bug-found-110-slow-live-queries-in-turn.md). In a cluster of several shards, no checkpoint
was saved while a role kept giving up one slow query for the next.

**Cause.** With several shards, ad-hoc queries are in the log, and so in checkpoints. A checkpoint is abandoned if one ends before it has reached the checkpoint's time.

**Fix.** A replica whose checkpoints have been abandoned for a minute, each with a role's query in it, has roles' new queries wait until those in the log have
ended, and for 15 s more (`crates/cluster/src/replica/checkpoints.rs`). No query is stopped or refused.

**Test.** `checkpoints_go_on_although_a_role_gives_up_one_slow_query_after_another` in `crates/cluster/src/tests/sharding.rs`.

**Cost.** The ad-hoc queries of all roles but administrators then wait, for up to 135 s, since the log does not say whose a query is.

**The fix is not enough, and the bug is open again.** On two shards, a role that kept replacing both endless live queries and endless ad-hoc queries prevented every checkpoint,
in runs of up to 375 s. Ad-hoc queries alone did so in the one run of 195 s that left out live queries. In the longest run, three workers each paused the queries every 80 s, for about 20 s, and still saved nothing.
The cause was not found, and no fix has been tried. The script is `testing/known_issues/found/found-250-slow-queries-of-both-kinds-prevent-checkpoints.py`.
