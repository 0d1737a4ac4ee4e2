# The journal

One entry for each decision: what the problem was and how we knew, the options with their numbers, and the guesses that were wrong.
Figures are of the commit and the machine that an entry names, and are not kept up to date. Where a path not taken was built, the
entry names its commit or its place in the tree. Today's figures are in [Performance](../docs/operations/performance.md). The *referee* that some entries name is an
independent load generator and checker, which uses only the public interfaces and is in `bench/referee`. Older entries use words that
the project has since replaced: [this table](words.md) translates them.

| | |
| --- | --- |
| **Start here** | [the model](the-model.md) · [the baseline](baseline.md) · [the benchmark](benchmark.md) · [a long run](a-long-run.md) · [the whole day](the-whole-day.md) · [an eighth of the day](an-eighth-of-the-day.md) · [the short and the long job](the-short-and-the-long-job.md) · [the last measurements](the-last-measurements.md) · [old words and new](words.md) · [every measured run](measurements.md) |
| **SQL** | [a binder of our own](a-binder-of-our-own.md) · [no DataFusion](no-datafusion.md) · [scalars](scalars.md) · [untyped values](typing-untyped-values.md) · [limits of time](reading-limits-of-time.md) · [taking old rows again](taking-old-rows-again.md) · [subqueries](decorrelating-subqueries.md) · [the order of a subquery](inner-order.md) · [window functions](windows.md) · [recursion](recursion.md) · [a catalog in SQL](a-catalog-in-sql.md) · [other people's tools](other-peoples-tools.md) · [types and defaults](ordinary-types.md) · [more SQL from the same operators](more-sql-from-the-same-operators.md) · [a view's text is its definition](a-views-text-is-its-definition.md) · [a definition keeps its meaning](a-definition-keeps-its-meaning.md) · [a definition keeps its locale](a-definition-keeps-its-locale.md) · [whole rows follow their tables](whole-rows-follow-their-tables.md) · [infinity and NaN](infinity-and-nan.md) |
| **Plans** | [families](families.md) · [shared expressions and thresholds](shared-expressions-and-thresholds.md) · [sharing and narrowing](sharing-and-narrowing.md) · [`now()`](planning-now.md) · [hot keys in joins](hot-keys-in-joins.md) · [a crowd of queries](a-crowd-of-queries.md) · [unread columns](unread-columns.md) · [dimensions are joined last](dimensions-are-joined-last.md) · [unseen queries](unseen-queries.md) · [winning back CPU](winning-back-cpu.md) · [plans follow from the catalog](plans-follow-from-the-catalog.md) · [adding a column](adding-a-column.md) · [altering lateness and retention](altering-lateness-and-retention.md) · [replacing a view](replacing-a-view.md) · [planning from statistics](planning-from-statistics.md) · [splitting the planner](splitting-the-planner.md) · [everyday numerics](everyday-numerics.md) · [errors of excluded rows](errors-of-excluded-rows.md) · [errors that travel](errors-that-travel-with-their-rows.md) · [regular expressions](regular-expressions-as-postgresql-reads-them.md) · [Unicode's cases and classes](unicode-case-and-classes.md) · [no copy under the same key](no-copy-under-the-same-key.md) · [rows in doubt of the clock](rows-in-doubt-of-the-clock.md) · [derive, and do not copy](derive-and-do-not-copy.md) · [groupings beside joins](groupings-beside-joins.md) · [queries that speak of every pair](quadratic-plans.md) · [resuming across that](resuming-across-a-replacement.md) · [skipping rows that fail](skipping-rows-that-fail.md) · [first rows, and panes through a join](first-rows-and-panes.md) · [the rare side of a self-join](the-rare-side-of-a-self-join.md) |
| **The dataflow** | [arrangements](arrangements.md) · [keys in order](keys-in-order.md) · [hot state](hot-state.md) · [top-k](top-k.md) · [reading in order](reading-in-order.md) · [spilling](spilling.md) · [merging aside](merging-aside.md) · [runs by age](runs-by-age.md) · [state in files](state-in-files.md) · [one probe for all runs](one-probe-for-all-runs.md) · [self-expiring arrangements](self-expiring-arrangements.md) · [reusing warm blocks](reusing-warm-blocks.md) · [where the memory goes](where-the-memory-goes.md) · [bounded work](bounded-work.md) · [backfilling in slices](backfilling-in-slices.md) · [large views](large-views.md) · [bounded steps](bounded-steps.md) · [keeping the budget](keeping-the-budget.md) · [what delays a bystander](what-delays-a-bystander.md) · [scheduling by cost](scheduling-by-cost.md) · [expiry after an outage](expiry-after-an-outage.md) · [bounding the shard exchange](bounding-the-shard-exchange.md) · [tracking progress](progress-tracking.md) · [the length of a tick](tick-length.md) · [where a row waits](where-a-row-waits.md) · [partitions](partitions.md) · [seams for state](seams-for-state.md) · [counting work](counting-work.md) · [the key table](key-table.md) · [its earlier times](key-table-earlier-times.md) · [its images](key-table-images.md) · [its wiring](key-table-wiring.md) · [the key group](key-group.md) · [slabs: a stream stored once, cut by time](slabs.md) · [making the key table win](key-table-by-hash.md) · [keeping key tables within the budget](key-table-memory.md) · [what a tick costs besides its rows](cheap-ticks.md) · [among dozens of queries, light groupings run on a third of the workers](light-groupings.md) · [changing sums in place](groups-in-place.md) · [a shortlist for each group of a top-k](shortlists.md) · [windows, percentiles and band joins walk packed rows](walking-packed-rows.md) · [sweeping a table for its deadlines](sweeps.md) · [slabs in little memory](slabs-in-little-memory.md) · [one tree of reservations](one-tree-of-reservations.md) · [bundles of small changes](bundles-of-small-changes.md) · [costly operators](costly-operators.md) · [expiry in a key table, and its share of memory](key-table-expiry.md) · [mirroring the small input of a join](mirrored-dimensions.md) · [postponing the runs of an index that nobody probes](postponed-runs.md) · [ticks that reach an operator in parts](wide-ticks.md) · [a top-k keeps a reserve](reserves.md) · [keys without hints](keys-without-hints.md) · [the tick follows the load](the-tick-follows-the-load.md) · [misses in the cache](misses-in-the-cache.md) · [its bytes](the-bytes-of-a-key-group.md) · [a join that stores only unmatched rows](matched-rows.md) |
| **The log** | [versioned rows](versioned-rows.md) · [sinks into tables](sinks-into-tables.md) · [every answer is a tick](every-answer-is-a-tick.md) · [torn or damaged](a-torn-tick-or-a-damaged-one.md) · [two of three stores](two-of-three-stores.md) · [changing stores](changing-stores.md) · [what "caught up" means](what-caught-up-means.md) · [etcd forgets](etcd-forgets.md) · [a witness vouches](a-witness-vouches.md) · [a check tries every path](a-check-tries-every-path.md) · [witnesses keep time](witnesses-keep-time.md) · [a clock that jumps](a-clock-that-jumps.md) · [the layout](the-layout-is-in-the-log.md) · [folding into Parquet](folding-into-parquet.md) · [upserts in no order](upserts-in-no-order.md) · [wide rows](wide-rows.md) · [receipts](saving-receipts.md) · [a backup is a fold](a-backup-is-a-fold.md) · [a backup read by DuckDB](a-backup-read-by-duckdb.md) · [salvage](salvaging-a-log.md) · [continuous backup](continuous-backup.md) · [backlogs](backlogs-are-paced-by-the-replicas.md) · [which views input waits for](which-views-input-waits-for.md) · [what it costs](what-the-log-costs.md) · [an overload that few views feel](overload-that-few-views-feel.md) · [compacting in key ranges](compacting-in-key-ranges.md) · [dividing a few files at a time](dividing-a-few-files-at-a-time.md) · [what limits a load, and the highest rate](limits-that-follow-the-speed.md) · [packing the log's table files](packing-table-files.md) · [little room](room-to-finish.md) · [room for copies](room-for-copies.md) · [the size of etcd](etcd-stays-small.md) · [new keys are appended](new-keys-are-appended.md) · [importing history](importing-history.md) · [files by slots](files-by-slots.md) · [what such a sink has missed](what-a-sink-has-missed.md) · [purging facts](purging-facts.md) |
| **Replicas and shards** | [twins](two-replicas.md) · [feeds](feeds.md) · [resharding](resharding.md) · [upgrades](upgrades.md) · [checkpoints](checkpoints.md) · [a warm restart](a-warm-restart.md) · [bounded history](bounded-history.md) · [catching up](catching-up.md) · [containing failures](containing-failures.md) · [when a view is suspended](when-a-view-is-suspended.md) · [leaving a poisoned log](leaving-a-poisoned-log.md) · [the cut](sharding-a-plan.md) · [squads](shards.md) · [a resize that lost its twin](a-resize-that-lost-a-replica.md) · [shares](a-share-for-each-shard.md) · [leaving old releases](leaving-old-releases-by-a-full-stop.md) · [zones](zones.md) · [a replica that does not gain](a-shortcut-to-the-other-replica.md) · [purging without a pause](purging-without-a-pause.md) · [leases on shadow views](leases-on-shadow-views.md) · [erasure](erasing-purged-values.md) · [what idle shards cost](empty-messages-between-shards.md) · [an emptied worker](an-emptied-worker.md) |
| **Clients** | [the cost of input](gateway-input-cost.md) · [the cost of decoding](the-cost-of-decoding.md) · [lookups](lookups.md) · [subscribers pull](subscribers-pull.md) · [openings in pieces](openings-in-pieces.md) · [live queries](live-queries.md) · [a position names its answer](a-position-names-its-answer.md) · [transactions beside expiry](transactions-beside-expiry.md) · [signed tokens](signed-tokens.md) · [a crowd](a-crowd-of-clients.md) · [transactions](transactions-held-in-the-gateway.md) · [a request is one transaction](a-request-is-one-transaction.md) · [definitions and rows together](definitions-and-rows-commit-together.md) · [changing rows that were read](changing-rows-that-were-read.md) · [the console](console.md) · [Kafka](kafka.md) · [following Debezium](following-debezium.md) · [Debezium by evidence](debezium-by-evidence.md) · [PostgreSQL in and out](postgres-connectors.md) · [a source's server may have another history](postgres-source-history.md) · [sources never round](sources-never-round.md) · [archives](archives.md) · [final windows reach every sink](final-windows-reach-every-sink.md) · [holding rows while there is room](holding-rows-while-there-is-room.md) · [sessions that outlast their rows](sessions-that-outlast-their-rows.md) · [placing keys in partitions](placing-keys-in-partitions.md) · [tokens and roles](tokens-and-roles.md) · [TLS](tls.md) · [other users of the machine](other-users-of-the-machine.md) · [an attempt to break in](an-attempt-to-break-in.md) · [the cost of SQL](bounding-the-cost-of-sql.md) · [refused rows fail views](refused-rows-fail-views.md) · [reading files](reading-other-peoples-files.md) · [knowing a file](knowing-a-file.md) · [a failed load](a-failed-load-undoes-nothing.md) · [clients leave a silent gateway early](hedging.md) · [repeatable reads beside time](repeatable-reads-beside-time.md) · [savepoints](savepoints-are-copies.md) |
| **Shipping** | [a shorter manual](a-shorter-manual.md) · [figures of earlier builds](figures-of-earlier-builds.md) · [packaging](packaging.md) · [a quick loop](a-quick-loop.md) · [one queue of tests](one-queue-of-tests.md) · [tests of large state](tests-of-large-state.md) · [failures that came and went](failures-that-came-and-went.md) · [an operator's tools](operating-tools.md) |
| **Finding bugs** | [checking the promises](checking-the-promises.md) · [what the fixes cost](what-the-fixes-cost.md) · [edits to fault tests](edits-to-fault-tests.md) · [the oracle](oracle.md) · [checking key groups and facts](checking-key-groups-and-facts.md) · [the simulation](simulating-the-log.md) · [first faults](cluster-faults.md) · [what the fault suite found](faults-found.md) · [every campaign](fault-campaigns.md) · [verifying a view](verifying-a-view.md) · [breaking the key table](breaking-the-key-table.md) · [slabs and resting operators](breaking-slabs-and-pipelines.md) · [derived nodes, chains and walks](breaking-the-new-operators.md) · [infinities and new plans](breaking-infinities-and-new-plans.md) · [tests seen to fail](tests-seen-to-fail.md) · [where the manual promises less](where-the-manual-promises-less.md) · [tests without their fixes](tests-without-their-fixes.md) |

## Bugs

[The list of bugs](bugs/README.md) has an entry for each: how it showed, what caused it and how it was fixed.
