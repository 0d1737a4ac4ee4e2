# Slow ad-hoc queries in turn prevented every checkpoint

**How it showed.** It was found by reading, as a sibling of [found-110](bug-found-110-slow-live-queries-in-turn.md). In a cluster of several shards, no checkpoint
was saved while a role kept giving up one slow query for the next.

**Cause.** With several shards, ad-hoc queries are in the log, and so in checkpoints. A checkpoint is abandoned if one ends before it has reached the checkpoint's time.

**A first fix was not enough.** A replica whose checkpoints had been abandoned for a minute held back the queries that it was sent itself, until 15 s after those in the log had ended. But a gateway may send a query
to either replica of any owner shard, and each paused at another time. In one run of 375 s, three of four workers paused every 80 s, and none saved a checkpoint. The test had a single owner.

**Fix.** The replica now writes the pause to the log, and every replica heeds it (`crates/cluster/src/replica/checkpoints.rs`). A pause lasts 15 s. The replica renews it until it has completed a checkpoint, for two minutes
at most, so that it also outlasts [slow live queries](bug-found-110-slow-live-queries-in-turn.md). No query is stopped or refused. With endless queries of both kinds, all four workers then saved a checkpoint after 85 s.

**Tests.** `a_replica_that_saves_no_checkpoint_pauses_the_queries_that_other_replicas_are_sent` in `crates/cluster/src/tests/failover/illness.rs`, and
`checkpoints_go_on_although_a_role_gives_up_one_slow_query_after_another` in `crates/cluster/src/tests/sharding.rs`.

**Cost.** The ad-hoc queries of all roles but administrators then wait, for up to 135 s, since the log does not say whose a query is. The catalog has a new field and a new edit, which need cluster version 2.
So nothing is paused until an upgrade from 0.1.0 has been finalized.

**Review.** The first case now saves a checkpoint, and the test fails if the pause is not written. A cluster of 0.1.0 was upgraded and sent endless queries. Before finalization four workers asked for a pause and no query waited,
and 0.1.0 then took the cluster back and restored its backup. After finalization all four saved a checkpoint, and another role waited for 26 s. A transaction with a definition, a sliced backfill, a `REPLAN` and a backup succeeded
during the pause, which left nothing in the audit log. That backup was restored, though only once its pause had run out, as any does within 15 s. By reading, no role can make others wait for ever, since a pause begins only while a role's query is in the log.
It can make them wait for about two minutes in three. **One slow worker paused everybody's queries**, which is [found-450](bug-found-450-slow-worker-pauses-queries.md).
Later, two roles sent endless queries to the gateways in turn, beside a steady writer, and a worker was killed as soon as the
pause began. The other three saved a checkpoint 8 s later, a role's next query waited for 12 s, and no write took over 0.5 s
or was lost.
