# Slow ad-hoc queries in turn prevented every checkpoint

**How it showed.** It was found by reading, as a sibling of [found-110](bug-found-110-slow-live-queries-in-turn.md). In a cluster of several shards, no checkpoint
was saved while a role kept giving up one slow query for the next.

**Cause.** With several shards, ad-hoc queries are in the log, and so in checkpoints. A checkpoint is abandoned if one ends before it has reached the checkpoint's time.

**Fix.** A replica whose checkpoints have been abandoned for a minute, each with a role's query in it, has roles' new queries wait until those in the log have
ended, and for 15 s more (`crates/cluster/src/replica/checkpoints.rs`). No query is stopped or refused.

**Test.** `checkpoints_go_on_although_a_role_gives_up_one_slow_query_after_another` in `crates/cluster/src/tests/sharding.rs`.

**Cost.** The ad-hoc queries of all roles but administrators then wait, for up to 135 s, since the log does not say whose a query is.
