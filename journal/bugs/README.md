# Bugs

Each entry says how a bug showed, what caused it, how it was fixed and which test shows it. [The manual](../../docs/reference/known-issues.md) lists those that are still open.

- [access-01](bug-access-01-view-text.md): A view was bound again from a print that meant something else
- [access-02](bug-access-02-subscribe-text.md): `SUBSCRIBE (query)` ran the inside of a constant as SQL
- [access-03](bug-access-03-grant-on-a-former-table.md): A role wrote to a renamed table on which it had no grant
- [access-04](bug-access-04-repeated-values.md): One subscription exhausted the memory, and again at every start
- [access-05](bug-access-05-catalog-size.md): A dashboard's live queries filled the catalog
- [access-06](bug-access-06-costly-filters.md): A read's filters could freeze a gateway
- [access-07](bug-access-07-forged-cursor.md): A made-up cursor made each read hold the whole view
- [access-08](bug-access-08-scanner-exhausts-memory.md): A scanner's token exhausted a gateway's memory with batches that were refused
- [access-09](bug-access-09-unfinished-messages.md): Unfinished PostgreSQL messages were charged to nobody
- [access-10](bug-access-10-signed-connections.md): One signed page could take all its signer's connections
- [access-11](bug-access-11-forged-node-id.md): A constant could pass for a table by its hash
- [access-12](bug-access-12-open-while-starting.md): A gateway without the server's token was open until it had read the log
- [access-13](bug-access-13-shares-by-role.md): One role could get another role's live query stopped
- [access-14](bug-access-14-pages-skip-unchanged-rows.md): Pages skipped or repeated rows that had not changed
- [access-15](bug-access-15-colliding-keys.md): Keys that were chosen to collide stopped every table
- [access-16](bug-access-16-pages-skip-equal-values.md): Pages of an unchanging table lost rows
- [access-17](bug-access-17-slow-live-queries.md): A slow live query was never stopped
- [access-18](bug-access-18-one-token-fills-the-producers.md): One stolen scanner kept other scanners out of the table of producers
- [access-19](bug-access-19-write-gathered-before-its-size-is-checked.md): A write was gathered in memory before it was refused as too large
- [cluster-01](bug-cluster-01-checkpoint-of-another-pool.md): A new pool of workers loaded an old pool's checkpoints
- [cluster-02](bug-cluster-02-cut-off-spare-rebuilds.md): A spare that was cut off had every replica compute its views again
- [cluster-03](bug-cluster-03-hung-listing.md): A spare's hung disk kept every replica from starting
- [cluster-04](bug-cluster-04-stuck-senior.md): A healthy replica waited for one that was cut off from the stores
- [cluster-05](bug-cluster-05-query-on-stuck-replica.md): Ad-hoc queries went to a replica that could not finish them
- [cluster-06](bug-cluster-06-caught-up-without-a-view.md): A restarted worker had caught up while it was still computing a view
- [cluster-07](bug-cluster-07-hung-syncs.md): A worker whose syncs hung was never replaced
- [cluster-08](bug-cluster-08-purge-ends-subscriber.md): A purge ended a connected subscriber
- [cluster-09](bug-cluster-09-ready-without-a-sequencer.md): A gateway that reached no sequencer was ready
- [cluster-10](bug-cluster-10-full-worker-fails-queries.md): One worker's full disk failed queries
- [cluster-11](bug-cluster-11-ready-with-a-full-disk.md): A gateway with a full disk was ready
- [cluster-12](bug-cluster-12-lookup-before-a-purge.md): A lookup lacked a row at a time before its purge
- [cluster-13](bug-cluster-13-resize-ends-the-serving-replicas.md): A resize ended both old replicas while the new one was still computing a view
- [cluster-14](bug-cluster-14-long-rebuild-loses-history.md): A subscription to two views ended if one took long to be built again
- [facts-01](bug-facts-01-short-absence-misses-a-row.md): A sink into a table missed a row after a short absence
- [facts-02](bug-facts-02-purge-misses-rows-that-arrive.md): A purge left rows in a sink's table that arrived while it ran
- [facts-03](bug-facts-03-versioned-table-differs-from-its-view.md): A table with a version column differed from the view that a sink kept it equal to
- [facts-04](bug-facts-04-catching-up-misses-deleted-rows.md): A sink that caught up from the log missed rows that were deleted meanwhile
- [facts-05](bug-facts-05-purge-misses-rows-that-have-left.md): A purge did not reach rows that had left a sink's view
- [facts-06](bug-facts-06-expired-row-stops-a-sink.md): A row that had expired still stopped a sink into a table
- [found-951](bug-found-951-a-relay-reordered-a-wide-tick.md): A view could keep a row that came and went within one wide tick
- [found-950](bug-found-950-long-outage-of-a-shard-ends-subscriptions.md): A shard that was down for over a minute, and lost its checkpoints, ended every subscription
- [cluster-15](bug-cluster-15-idle-worker-never-leads.md): A worker that could not call its peers kept replicas from forming
- [cluster-16](bug-cluster-16-full-worker-stops-live-query.md): One worker's full disk stopped a live query
- [commit-01](bug-commit-01-a-machine-forgets.md): One machine's old disk lost acknowledged batches
- [commit-02](bug-commit-02-dead-clock-votes.md): The clock of a dead witness went on voting
- [commit-03](bug-commit-03-trial-restore.md): A trial restore deleted the live cluster's files
- [commit-04](bug-commit-04-skew.md): Two seconds of skew stopped the log in silence
- [commit-05](bug-commit-05-stale-read-after-a-suspension.md): A gateway that woke from a suspension gave a staler answer than was allowed
- [commit-06](bug-commit-06-clock-set-back.md): A clock that was set back all but stopped compaction
- [commit-07](bug-commit-07-clock-source.md): A jump of one sequencer's clock source expired every row
- [commit-08](bug-commit-08-start-behind.md): A server that started with its clock behind followed any jump
- [commit-09](bug-commit-09-two-empty-machines.md): Two empty machines began a new log
- [commit-10](bug-commit-10-bad-sector.md): A bad sector was taken for a torn tail
- [connectors-01](bug-connectors-01-restored-upstream.md): A source followed a PostgreSQL that had been restored from a copy
- [connectors-02](bug-connectors-02-retention-with-sink-loses-history.md): A retention in the transaction that created an archive lost its history
- [connectors-03](bug-connectors-03-unseen-key.md): Updates duplicated rows where the source did not see the key
- [connectors-04](bug-connectors-04-publication-changed-back.md): Changes were lost if a publication was changed and changed back
- [connectors-05](bug-connectors-05-unlogged-row-changes.md): Statements that change rows without logging them went unnoticed
- [connectors-06](bug-connectors-06-swapped-table.md): A table that was swapped by renaming was frozen
- [connectors-07](bug-connectors-07-misapplied-before-stopping.md): A source misapplied changes for a moment before it stopped
- [connectors-08](bug-connectors-08-one-row-stops-a-source.md): One row stopped a PostgreSQL source and its snapshots
- [connectors-09](bug-connectors-09-old-column-types.md): A sink rounded values into a column's old type
- [connectors-10](bug-connectors-10-broken-view-delivered.md): A keyed sink delivered a view that a row had broken
- [connectors-11](bug-connectors-11-key-in-other-bytes.md): A keyed sink deleted a row whose key was written in other bytes
- [connectors-12](bug-connectors-12-debezium-placeholder.md): Debezium's placeholder was stored as a value
- [connectors-13](bug-connectors-13-avro-and-debezium-types.md): Some types of Avro and Debezium were refused or garbled
- [connectors-14](bug-connectors-14-missing-schema-remembered.md): A schema that the registry lacked once was refused for ever
- [connectors-15](bug-connectors-15-row-stays-missing.md): A row that had come to fit stayed missing
- [connectors-16](bug-connectors-16-large-read-back.md): A large TRUNCATE or update stopped a source
- [connectors-17](bug-connectors-17-gap-after-retention-restored.md): The view of all windows had a gap after a retention was shortened and restored
- [connectors-18](bug-connectors-18-constraint-loses-unarchived-windows.md): A new constraint lost the windows that an archive had yet to store
- [connectors-19](bug-connectors-19-topic-read-into-memory.md): A sink read its whole topic into memory
- [connectors-20](bug-connectors-20-a-batch-that-expands-too-far.md): One compressed batch stopped a Kafka source for good
- [connectors-21](bug-connectors-21-recreated-topic.md): A source skipped into a topic that had been made again
- [connectors-22](bug-connectors-22-purged-row-returns-in-archive.md): A purged row came back in an archive
- [connectors-23](bug-connectors-23-clients-store-other-values.md): The clients stored other values than they were given
- [connectors-24](bug-connectors-24-reset-lateness.md): A source ended the process if its table once had a lateness
- [connectors-25](bug-connectors-25-emptied-target.md): A sink resumed into a table that no longer had its rows
- [connectors-26](bug-connectors-26-column-not-new.md): A column that had been filled was taken to be new and null
- [connectors-27](bug-connectors-27-new-enum-label.md): A running source refused a label that had been added here
- [connectors-28](bug-connectors-28-silent-connection.md): A sink stood still for a quarter of an hour on a silent connection
- [connectors-29](bug-connectors-29-archive-ignores-constraints.md): An archive ignored the constraints of its table
- [connectors-30](bug-connectors-30-column-left-out.md): A column that had been left out was half filled
- [connectors-31](bug-connectors-31-partial-window-stops-archive.md): An error in part of a window stopped an archive for good
- [connectors-32](bug-connectors-32-backlog-of-wide-rows.md): A backlog of small records for a wide table overran the memory
- [connectors-33](bug-connectors-33-orphaned-slot.md): A restore left a replication slot behind
- [connectors-34](bug-connectors-34-huge-schema-id.md): One record stopped an Avro source for good
- [connectors-35](bug-connectors-35-cut-answer-is-not-resent.md): The Python producer did not resend after an answer was cut off
- [found-01](bug-found-01-name-given-back.md): A view that got its name back lost its last minute
- [found-02](bug-found-02-kills-drop-live-queries.md): A burst of kills dropped every live query
- [found-03](bug-found-03-replay-reads-large-ticks-ahead.md): A replay read 16 ticks ahead, whatever their size
- [found-04](bug-found-04-interrupted-rolling-restart.md): An interrupted rolling restart could not be finished
- [found-05](bug-found-05-long-run-of-kills.md): Two minutes of kills dropped every live query
- [found-06](bug-found-06-crafted-lists.md): A statement with a crafted list took several times what was counted
- [found-07](bug-found-07-long-list-of-refusals.md): A resend did not get its first answer if many scattered rows had been refused
- [found-08](bug-found-08-live-query-blamed-for-a-rebuild.md): A sound live query was stopped while its replica was rebuilt
- [found-10](bug-found-10-start-with-clock-ahead.md): A start with the clock far ahead expired rows for good
- [found-11](bug-found-11-reader-of-swept-blob.md): A reader of a swept blob retried for ever
- [found-12](bug-found-12-unsynced-names.md): Names that a killed process had not synced were taken as durable
- [found-13](bug-found-13-recovery-under-an-old-layout.md): A witness could catch up under a layout that had been replaced
- [found-14](bug-found-14-live-query-across-releases.md): A live query could not be resumed during an upgrade
- [found-15](bug-found-15-old-release-after-finalize.md): The old release waited for ever on a finalized cluster
- [found-16](bug-found-16-purge-keeps-rows-in-silence.md): A purge kept rows in silence
- [found-20](bug-found-20-view-without-the-rows-of-its-transaction.md): A read `as_of` a constraint's own millisecond showed an empty view
- [found-21](bug-found-21-late-delete-before-a-constraint.md): A late delete was accepted if a constraint followed it
- [found-30](bug-found-30-resends-outgrow-a-tick.md): A flood of resends made a tick that etcd would refuse
- [found-31](bug-found-31-producers-throw-on-already-applied.md): Both producers failed on `already_applied`
- [found-40](bug-found-40-archive-reads-between-copy-and-rows.md): An archive could read its view in the millisecond before a copied table had its rows
- [found-50](bug-found-50-checkpoint-loses-a-lease.md): A hole could be punched in a checkpoint that was still kept
- [found-51](bug-found-51-page-lost-its-index.md): A page in an order by `numeric` was no longer served by its index
- [found-52](bug-found-52-stale-page-of-a-changing-view.md): With `max_staleness`, the second page of a changing view got 410
- [found-53](bug-found-53-late-page-of-a-changing-view.md): Paging through a changing view got 410 after a minute
- [found-55](bug-found-55-read-overtaken-by-a-swap.md): A read named a time at which its name belonged to another view
- [found-56](bug-found-56-resume-after-a-grant.md): Resuming `views=*` gave changes to a view that had just been granted
- [found-57](bug-found-57-window-reads-a-partition-in-short-runs.md): A view with lag was suspended by an update of wide rows
- [found-58](bug-found-58-resume-all-after-a-new-view.md): A client of `views=*` was sent a view's changes without its content
- [found-70](bug-found-70-panics-while-binding.md): A panic in the parser or the binder would have ended the gateway
- [found-71](bug-found-71-truncation-hides-a-rewrite.md): A `TRUNCATE` hid the unlogged changes of its own transaction
- [found-72](bug-found-72-replacement-of-a-roles-view.md): A role read what an administrator put under a name that the role had taken first
- [found-73](bug-found-73-one-token-takes-all-statement-memory.md): One token could take all of a gateway's memory for statements
- [found-74](bug-found-74-kafka-default-time.md): A Kafka source took `DEFAULT now()` from its gateway's clock
- [found-75](bug-found-75-load-passes-for-anothers.md): One token's batch could pass for another's load into a later table
- [found-76](bug-found-76-sink-into-a-recreated-topic.md): A sink carried on in a topic that had been made again
- [found-77](bug-found-77-one-page-uses-its-signers-rate.md): One signed page could use up its signer's rate
- [found-80](bug-found-80-checksum-of-a-lost-row.md): A keyed sink trusted a checksum that counted a lost row
- [found-90](bug-found-90-queries-had-a-view-suspended.md): A role's live queries had an administrator's view suspended
- [found-91](bug-found-91-revoked-subscription-waited-on.md): A revoked subscription stayed open while it waited for its view
- [found-92](bug-found-92-suspension-of-a-reader-undone.md): An administrator's suspension was undone when another view resumed by itself
- [found-93](bug-found-93-errors-of-many-views.md): The errors of many views took twice the budget
- [found-94](bug-found-94-huge-pages-under-a-small-budget.md): Heavy input for hundreds of views overran a budget of 256 MiB
- [found-95](bug-found-95-pages-across-a-new-column.md): Pages repeated or lost rows when their table gained a column
- [found-96](bug-found-96-pages-end-among-equal-rows.md): Paging stopped after a million equal rows
- [found-97](bug-found-97-cursor-across-a-new-order.md): A cursor was read in an order that it did not come from
- [found-100](bug-found-100-hung-disk-at-start.md): A worker whose disk hung as its replica started kept its shard from starting
- [found-110](bug-found-110-slow-live-queries-in-turn.md): Slow live queries in turn prevented every checkpoint
- [found-120](bug-found-120-settings-dropped-on-connecting.md): Some settings that were given on connecting were dropped in silence
- [found-140](bug-found-140-history-of-tiny-changes.md): Changes that are too small to spill filled the memory
- [found-150](bug-found-150-reader-counts-a-forgotten-tick.md): A reader counted a witness that had since forgotten the tick
- [found-151](bug-found-151-fast-clock-moves-commit-time.md): One machine whose clock ran fast moved commit time
- [found-152](bug-found-152-jump-during-recovery.md): A jump of the clock during recovery expired every row
- [found-153](bug-found-153-damaged-last-ticks.md): A bad sector at the end of the ticks was taken for a torn write
- [found-154](bug-found-154-stale-read-after-a-swap.md): A stale read named a time at which its name belonged to another view
- [found-155](bug-found-155-default-time-with-a-short-lateness.md): A row was refused as late for its own `DEFAULT now()`
- [found-156](bug-found-156-sequencer-that-cannot-delete.md): A sequencer that could not delete kept the compaction lease
- [found-157](bug-found-157-two-logs-begin-in-one-bucket.md): Two clusters that began at once deleted each other's files
- [found-158](bug-found-158-sound-live-queries-dropped.md): Sound live queries were dropped after restarts
- [found-159](bug-found-159-query-fails-for-one-workers-memory.md): One worker's lack of memory failed queries
- [found-160](bug-found-160-unguarded-delete-before-finalizing.md): Deletes chose the same copy until an upgrade was finalized
- [found-161](bug-found-161-duckdb-view-lacks-a-new-column.md): The DuckDB script's view lacked a column that had just been added
- [found-165](bug-found-165-unlogged-partition.md): A source froze an unlogged or foreign partition
- [found-166](bug-found-166-unenforced-key.md): A source trusted a key that no partition enforced
- [found-167](bug-found-167-topic-that-lost-records.md): A source skipped into a topic that had lost records
- [found-168](bug-found-168-deleted-key-in-other-bytes.md): A keyed sink sent a deleted key again in other bytes
- [found-169](bug-found-169-former-sinks-table.md): A new sink deleted the rows that a user had put in a former sink's table
- [found-170](bug-found-170-sink-resumes-in-replaced-values.md): A sink carried on in a table whose values had been replaced
- [found-171](bug-found-171-crowded-rank.md): Keys that were chosen to collide still stopped every table
- [found-172](bug-found-172-live-query-without-an-answer.md): A live query that never gave its first answer was never dropped
- [found-173](bug-found-173-revoked-while-opening.md): A revoked grant did not end a subscription that was waiting for its first answer
- [found-174](bug-found-174-staging-names.md): A role could stop a source by taking the name of its staging table
- [found-175](bug-found-175-row-spoilt-before-its-snapshot.md): A row that fitted stayed missing if it had been spoilt again before its snapshot
- [found-176](bug-found-176-null-for-an-unchanged-value.md): Debezium's null for an unchanged large value overwrote it
- [found-177](bug-found-177-renamed-object.md): A source kept the old name of an object in a `regclass` column
- [found-180](bug-found-180-now-compared-twice.md): A column that depends on now() made a view compute all the others, if it was compared with now()
- [found-181](bug-found-181-pages-repeat-copies.md): Pages repeated the copies of a row after their table gained a column
- [found-182](bug-found-182-window-keeps-every-version.md): A new window or ranking gathered every version of a busy row
- [found-183](bug-found-183-revoked-subscription-awaits-backfill.md): A subscription that was waiting for a backfill outlived its grant
- [found-184](bug-found-184-watch-another-view.md): `deltaflow watch` showed another view than the one that was named
- [found-185](bug-found-185-many-live-queries-begin-at-once.md): Live queries that began together overran the budget
- [found-200](bug-found-200-pages-across-a-wider-view.md): Pages skipped or repeated rows after their view was replaced by a wider one
- [found-201](bug-found-201-jdbc-missed-its-warning.md): JDBC never showed the warning about its time zone
- [found-210](bug-found-210-late-answer-of-a-forgetful-witness.md): A reader counted the late answer of a witness that had forgotten the tick
- [found-211](bug-found-211-delete-delayed-past-its-lease.md): A delete that was delayed past its lease was not guarded before an upgrade was finalized
- [found-212](bug-found-212-default-times-that-turn-late.md): Kafka sources, `INSERT` and `COPY` had rows refused as late for their own default times
- [found-213](bug-found-213-no-copy-after-a-resume.md): A running server expired rows after a leap of its clocks, and kept no copy
- [found-214](bug-found-214-right-witness-taken-for-slow.md): A right witness was taken for slow, and commit time ran ahead
- [found-215](bug-found-215-two-restores-with-one-first-tick.md): Two restores of one backup could both claim one bucket
- [found-220](bug-found-220-unread-answers-of-sql.md): Unread answers of SQL were not counted
- [found-221](bug-found-221-producers-fill-a-small-budget.md): As many producers as were allowed did not fit in a small budget
- [found-230](bug-found-230-disputed-view-blocks-an-upgrade.md): A view about which two releases disagreed kept an upgrade from ending
- [found-231](bug-found-231-late-machine-keeps-the-old-size.md): A machine on which a command was run again late kept workers of the old size
- [found-240](bug-found-240-restored-partition-that-grew.md): A source skipped records of a restored partition that had grown again
- [found-241](bug-found-241-equal-keys-in-other-forms.md): A keyed sink deleted a row whose key had changed to an equal value
- [found-242](bug-found-242-renamed-column-of-a-sink.md): A sink carried on after another column had taken the name of one of its own
- [found-243](bug-found-243-rows-of-an-older-transaction.md): A new sink deleted rows that an older transaction had put in a former sink's table
- [found-244](bug-found-244-name-that-came-and-went.md): A source kept a name that came and went in a `regclass` column
- [found-250](bug-found-250-slow-ad-hoc-queries-in-turn.md): Slow ad-hoc queries in turn prevented every checkpoint
- [found-251](bug-found-251-slow-live-query-across-a-restart.md): A restart excused a slow live query for ever
- [found-255](bug-found-255-a-waiting-read-outlived-its-grant.md): A read that waited for a view outlived its grant
- [found-256](bug-found-256-a-replacement-resumed-a-suspended-dependent.md): Replacing a view resumed a dependent that an administrator had suspended
- [found-257](bug-found-257-a-purge-failed-a-replacement.md): A purge failed a replacement that was being backfilled
- [found-258](bug-found-258-a-granted-view-named-hidden-objects.md): A granted view told a role the names of what it may not see
- [found-271](bug-found-271-a-leader-that-cannot-call-kept-a-spare-idle.md): A worker that could be called but could not call kept a healthy one idle
- [found-280](bug-found-280-burst-of-ticks-stalls-a-replay.md): A burst of ticks stalled a replay for good
- [found-281](bug-found-281-a-resumed-view-was-reported-as-dropped.md): A view that was suspended and resumed was reported as dropped
- [found-285](bug-found-285-script-refused-after-its-commit.md): A script was refused as overloaded after it had committed
- [found-286](bug-found-286-replacement-waited-for-a-suspended-shadow-view.md): A transaction that replaced a view twice failed if a dependent was suspended
- [found-290](bug-found-290-ties-are-read-for-each-part.md): A rank read all its ties again for each part of a large change
- [found-300](bug-found-300-incomplete-checkpoint-counted-as-saved.md): A checkpoint that lacked a part counted as saved
- [found-301](bug-found-301-rebuild-excuses-a-live-query-for-ever.md): A rebuild excused a slow live query for ever
- [found-302](bug-found-302-rolling-back-in-place-sticks.md): Rolling back in place to 0.1.0 sticks if a replica has several processes
- [found-303](bug-found-303-waiting-worker-hides-lost-messages.md): A worker that waited for a checkpoint hid the loss of exchange messages
- [found-310](bug-found-310-one-large-group-holds-up-a-worker.md): One very large group held up the other views of its worker
- [found-311](bug-found-311-live-queries-blamed-for-each-other.md): Live queries that began together were stopped for waiting for each other
- [found-312](bug-found-312-many-merges-of-wide-rows.md): Hundreds of views each held a merge of wide rows
- [found-313](bug-found-313-slow-view-delays-the-restart-of-a-large-replica.md): A lagging view delays the restart of a large replica (open)
- [found-320](bug-found-320-idle-connections.md): Idle connections were not counted
- [found-321](bug-found-321-answers-of-commits.md): The answers of requests that commit could exceed the readers' room
- [found-322](bug-found-322-list-that-begins-with-a-subquery.md): A list after IN could not begin with a subquery
- [found-323](bug-found-323-stalled-bodies.md): Stalled uploads could take 384 MiB under any budget
- [found-330](bug-found-330-null-with-no-earlier-value.md): Debezium's null for an unchanged large value is stored if the table lacks that value
- [found-331](bug-found-331-name-that-another-object-has.md): A source kept a name that another object has by now
- [found-332](bug-found-332-last-record-that-is-gone.md): A source skipped records of a restored partition if its last offset had no record any more
- [found-333](bug-found-333-topic-that-compresses-well.md): A sink overran the memory when it read back a topic that compresses well
- [found-334](bug-found-334-debezium-bytes-in-hexadecimal.md): Debezium's bytes in hexadecimal were read as Base64
- [found-335](bug-found-335-sink-that-waits-is-shown-as-running.md): A sink whose server was paused said that it was running
- [found-336](bug-found-336-backlog-with-large-defaults.md): A backlog of small records for a table with a large default overran the memory
- [found-340](bug-found-340-unread-lists-of-refusals.md): A scanner's unread responses exhausted a gateway's memory
- [found-341](bug-found-341-transaction-reads-its-own-rows.md): A transaction that read its own million rows ended the server
- [found-342](bug-found-342-names-of-a-result.md): The names of a result's columns were charged to nobody
- [found-343](bug-found-343-long-constant-buys-work.md): A long constant bought a role a gigabyte for planning
- [found-344](bug-found-344-role-rotates-the-audit-log.md): A role pushed a `GRANT` out of the audit log's files
- [found-345](bug-found-345-input-buffer-ignored-the-budget.md): The input buffer did not follow `--memory`
- [found-346](bug-found-346-output-of-a-connection.md): Errors and idle connections held memory that nothing counted
- [found-347](bug-found-347-last-token-opens-a-gateway.md): Revoking the last token let everyone in
- [found-348](bug-found-348-planning-copies-a-long-constant.md): Planning a statement that copied a long constant took gigabytes
- [found-349](bug-found-349-caught-up-amid-new-views.md): A slower worker had caught up amid a stream of new views
- [found-350](bug-found-350-slow-witness-blocks-a-step.md): One slow clock kept commit time from catching up
- [found-351](bug-found-351-dead-witness-and-a-stopped-clock.md): With one witness dead, another's clock can hold commit time back
- [found-352](bug-found-352-batches-ignored-the-budget.md): The size of batches, and of all that were arriving, ignored `--memory`
- [found-353](bug-found-353-heavy-input-of-wide-rows.md): Heavy input of wide rows overran a budget of 256 MiB
- [found-360](bug-found-360-slow-worker-holds-up-a-rebuild.md): One slow worker held up every view after a purge
- [found-370](bug-found-370-no-test-of-copied-rows-after-a-resize.md): The test of resizing had no row that several workers held
- [found-371](bug-found-371-the-oracle-hung-after-a-panic.md): The oracle could wait for ever after a worker had panicked
- [found-372](bug-found-372-no-test-of-an-unheard-writer.md): No test showed that a standby steps in for a leader that cannot hear a writer
- [found-380](bug-found-380-restart-recomputes-a-view-that-a-lagging-one-reads.md): A restart computed a view from its tables because a new, lagging view read it
- [found-381](bug-found-381-partial-checkpoint-deletes-the-only-whole-one.md): A partial checkpoint deleted the only whole one
- [found-382](bug-found-382-two-slow-views-delay-a-restart.md): Two slow views delayed a restart by ten seconds (partly open)
- [found-390](bug-found-390-parquet-batches-too-large.md): A Parquet file of wide rows could no longer be loaded under a small budget
- [found-391](bug-found-391-one-token-fills-the-room-for-connections.md): One token's subscriptions locked out every other token, and the administrators
- [found-392](bug-found-392-script-refused-for-its-last-write.md): A script that had committed was refused for the answer of its last write
- [found-393](bug-found-393-many-queries-of-long-rows.md): Several queries of long rows overran a worker's budget together
- [found-394](bug-found-394-very-wide-parquet-rows.md): A Parquet file of very wide rows could not be loaded
- [found-410](bug-found-410-snapshot-for-each-commit.md): A source took a snapshot for each commit that had a name which cannot be read back
- [found-430](bug-found-430-two-mutants-of-the-stores-were-missed.md): The fault suite missed two mutants of the stores
- [found-440](bug-found-440-two-partial-checkpoints-at-one-tick.md): Two partial checkpoints at one tick could mix their workers' states
- [found-450](bug-found-450-slow-worker-pauses-queries.md): One slow worker paused the ad-hoc queries of all roles
- [found-451](bug-found-451-range-frames-at-the-extremes.md): A `RANGE` frame had the wrong rows at the ends of its type
- [found-460](bug-found-460-gzip-of-several-members.md): A Kafka source lost the records after the first member of a gzip batch
- [found-461](bug-found-461-gzip-that-cannot-be-measured.md): A gzip batch with a very long header passed the limit on its size
- [found-462](bug-found-462-bytes-after-a-frame-of-lz4.md): Bytes after a frame of LZ4 stopped a Kafka source for good
- [found-463](bug-found-463-large-default-that-calls-now.md): A backlog for a table whose large default calls `now()` overran the memory
- [found-464](bug-found-464-source-that-waits-is-shown-as-running.md): A source whose server was paused said that it was running
- [found-470](bug-found-470-text-batches-too-large.md): A CSV or NDJSON file could no longer be loaded under a small budget
- [found-471](bug-found-471-frames-too-large.md): The Python client cannot insert some data frames under a small budget
- [found-472](bug-found-472-one-token-holds-most-room-for-bodies.md): One token could hold three quarters of the room for bodies
- [found-473](bug-found-473-unfinished-requests.md): Unfinished requests were not counted
- [found-474](bug-found-474-parquet-batch-of-over-two-gibibytes.md): Parquet rows that have 2 GiB in one column could not be loaded
- [found-480](bug-found-480-large-transactions-under-a-small-budget.md): Large transactions overran a budget of 256 MiB
- [found-490](bug-found-490-huge-row-in-a-first-batch.md): A load that stopped at a huge row did not say that it had loaded some of its first batch
- [found-491](bug-found-491-late-part-of-a-frame.md): A late part of a data frame kept out the rows after it
- [found-492](bug-found-492-stalled-upload-keeps-out-large-batches.md): One token's stalled upload kept out others' large batches under a small budget (partly open)
- [found-493](bug-found-493-unfinished-frame-is-acknowledged.md): A data frame that had stopped between its parts was later acknowledged as whole
- [found-510](bug-found-510-timestamps-beyond-the-year-262142.md): A timestamp that was moved past the year 262,142 stopped there
- [found-530](bug-found-530-lookup-overtaken-by-a-retention.md): A lookup that was overtaken by a shorter retention had expired rows
- [found-531](bug-found-531-caught-up-at-a-checkpoint-of-the-last-tick.md): A new replica had caught up while a view stood at a checkpoint of the last tick
- [found-560](bug-found-560-json-copied-its-arguments.md): Building JSON from one long value, many times over, ended the process
- [found-561](bug-found-561-many-windows-over-a-long-value.md): Many window functions over one long value exhausted the memory
- [found-562](bug-found-562-sort-keys-copied-a-long-value.md): Sorting an aggregate by one long value, many times over, ended the process
- [found-570](bug-found-570-data-after-an-empty-block-of-lz4.md): Data after an empty block of LZ4 stopped a Kafka source, and was not measured
- [found-571](bug-found-571-default-whose-size-varies.md): A backlog overran the memory if the size of a default varied
- [found-580](bug-found-580-errors-of-hundreds-of-views.md): The errors of a hundred or more views overran the budget (partly open)
- [found-590](bug-found-590-a-lost-cancel-hangs-the-checker.md): A cancel request that is never sent leaves a client of the history checker waiting for ever
- [found-600](bug-found-600-views-of-the-first-release-keep-their-meaning.md): A view of 0.1.0 keeps the meaning that that release gave to its query
- [found-601](bug-found-601-date-bin-with-a-vast-stride.md): `date_bin` with a vast stride gave the calendar's first day
- [found-602](bug-found-602-a-check-was-taken-for-a-misprint.md): A check of a date's range was taken for a misprinted query
- [found-610](bug-found-610-header-that-is-not-utf8.md): A header whose name is not UTF-8 made a keyed sink panic
- [found-611](bug-found-611-repeated-change-of-key.md): A change of key that Debezium repeated after a restart of the source could be refused, and its row lost
- [found-612](bug-found-612-change-of-key-after-a-dropped-column.md): A change of key was refused if its large column had been dropped upstream
- [found-613](bug-found-613-no-right-to-the-statistics.md): A PostgreSQL source failed if its user might not read the statistics
- [found-614](bug-found-614-deferrable-keys-that-are-exchanged.md): A source loses a row from Debezium if a key that is `DEFERRABLE` is held by two rows for a moment
- [found-620](bug-found-620-false-lengths-and-offsets-of-records.md): A record with a false length or offset stopped a Kafka source, or hid the next record
- [found-621](bug-found-621-lz4-that-could-not-be-measured.md): A batch of LZ4 that our decoder rejected passed the limit on its size
- [found-622](bug-found-622-large-defaults-computed-before-they-were-charged.md): Very large defaults of a batch or a `COPY` overran the memory before they were charged
- [found-623](bug-found-623-slow-default-froze-a-gateway.md): Small batches for a table with a slow default froze a gateway
- [found-624](bug-found-624-slow-default-keeps-others-waiting.md): One token's batch for a table with a slow default or constraint kept others' large batches waiting
- [found-625](bug-found-625-slow-batches-keep-stopping-each-other.md): Two tokens' batches with slow defaults kept stopping each other
- [found-626](bug-found-626-copy-is-stopped-only-every-256-defaults.md): A `COPY` with a very slow default kept others' large batches waiting for a minute or more
- [found-627](bug-found-627-compiled-patterns-are-outside-the-budget.md): Hundreds of large regular expressions overran a small budget
- [found-628](bug-found-628-compiling-suspended-a-view.md): Compiling its constant patterns suspended a view
- [found-629](bug-found-629-patterns-of-many-workers.md): The regular expressions of many workers overran a small budget
- [found-630](bug-found-630-strangers-evict-long-headers.md): Strangers could close a connection that had shown a token
- [found-640](bug-found-640-equal-wide-rows-without-a-key.md): Repeating the wide rows of a table without a key overran a budget of 256 MiB
- [found-641](bug-found-641-replay-of-large-transactions.md): The replay of many large transactions overran a budget of 256 MiB
- [found-650](bug-found-650-checkpoint-loses-changes-that-spilled.md): A checkpoint lost changes of a view once its history had spilled
- [found-651](bug-found-651-flood-suspends-a-bystander.md): A flood of errors in two views suspended a third
- [found-660](bug-found-660-file-with-an-unreadable-column.md): A Parquet file with a column that cannot be read was loaded again after its table changed
- [found-661](bug-found-661-load-again-advised-to-begin-once-more.md): A load with `--again` that stopped gave advice that repeated its rows
- [found-670](bug-found-670-source-that-waits-after-an-alteration.md): A source that waited after its stream had ended said that it was running
- [found-671](bug-found-671-unrelated-definitions-fail-an-alteration.md): Unrelated definitions made an alteration fail as a conflict (partly open)
- [found-672](bug-found-672-budgets-below-256-mib.md): A budget of less than 256 MiB was accepted and overrun
- [found-673](bug-found-673-repeated-purges-replay-ever-more.md): Each of a series of purges replays more of the log (open)
- [found-710](bug-found-710-load-again-that-cannot-open-a-file.md): A load with `--again` that could not open a later file did not say how to carry on
- [found-720](bug-found-720-read-of-a-view-that-was-emptied.md): Reading a view as it was before it was emptied stopped the view
- [found-721](bug-found-721-busy-sink-says-records-are-lost.md): A busy keyed sink said that its topic had lost records
- [found-735](bug-found-735-former-catalogs-overran-the-budget.md): Former catalogs overran the budget
- [found-736](bug-found-736-plain-views-are-not-limited.md): Very many tables or plain views overrun a budget of 256 MiB (partly open)
- [found-740](bug-found-740-fault-suite-kills-a-stranger.md): The fault suite could kill another process that had been given a dead node's id
- [found-741](bug-found-741-node-that-is-being-reaped.md): The launcher could take a dead node for a running one
- [found-742](bug-found-742-abort-without-a-message.md): A node could abort without saying why
- [found-743](bug-found-743-test-leaves-its-subscription-unread.md): A test left its subscription unread until the view's history had gone
- [found-744](bug-found-744-save-outlives-a-kill-in-a-test.md): A checkpoint could outlive the kill of its worker in a test
- [found-745](bug-found-745-resent-input-waits-without-limit.md): A batch that had been stopped waited without limit behind another token's
- [found-746](bug-found-746-compiling-again-was-free-without-limit.md): One row could hold a worker for as long as hundreds of patterns take to compile
- [found-747](bug-found-747-wide-ranges-in-any-case-compile-slowly.md): A pattern that ignores case and has wide ranges takes seconds to compile (open)
- [found-748](bug-found-748-slow-batches-of-changing-sizes.md): Slow batches that change their size when they are resent keep stopping each other (open)
- [found-750](bug-found-750-lookup-refused-during-a-truncate.md): A role without `LOGIN` was refused a lookup while its table was truncated
- [found-751](bug-found-751-lookup-refused-as-a-retention-changes.md): A role without `LOGIN` is refused a lookup at the moment that its table's retention is altered (open)
- [found-752](bug-found-752-long-load-beside-a-large-view.md): A long load beside a large view can overrun a budget of 256 MiB slightly (open)
- [found-760](bug-found-760-a-query-suspends-a-view-of-costly-patterns.md): A query with many patterns can get a view with very costly patterns suspended (open)
- [found-761](bug-found-761-compiling-again-froze-a-gateway.md): Compiling freed patterns again froze a gateway for seconds
- [found-765](bug-found-765-lookup-refused-without-the-log.md): A lookup that lost both its table and the log was refused as a query
- [found-800](bug-found-800-unrelated-drops-fail-a-large-write.md): Dropping unrelated views made a large write fail as a conflict
- [http-01](bug-http-01-resume-after-a-swap.md): A resumed subscription got another view's changes
- [http-02](bug-http-02-frozen-view-shown-as-live.md): The console showed a frozen view as live
- [http-03](bug-http-03-watch-live-through-an-outage.md): `deltaflow watch` said "live" after the server had died
- [http-04](bug-http-04-unclosed-quote-drops-rows.md): An unclosed quote in CSV swallowed the rest of a batch
- [http-05](bug-http-05-key-changes-final-window.md): A primary key changed a window that was final
- [http-06](bug-http-06-sealed-of-a-former-table.md): `sealed` came from a table that a view no longer read
- [http-07](bug-http-07-batch-decoded-by-a-former-definition.md): A batch was decoded by a definition that was no longer in force
- [http-08](bug-http-08-console-order.md): The console listed a view in another order
- [http-09](bug-http-09-large-view-not-greyed-out.md): The console did not grey out a large view's old rows
- [http-10](bug-http-10-arrow-floats-become-other-integers.md): An Arrow float was stored as another integer
- [http-11](bug-http-11-delete-misses-an-equal-row.md): A batch that deleted 1.5 left a row with 1.50
- [http-12](bug-http-12-resume-without-a-view.md): Resuming `views=*` left out a view in silence
- [http-13](bug-http-13-verify-in-a-schema.md): `deltaflow verify` could not name a view in a schema
- [http-14](bug-http-14-wrong-clock-dates-default-times.md): One gateway's wrong clock lost rows whose time was `DEFAULT now()`
- [http-15](bug-http-15-enum-with-a-new-label.md): A subscription ended because an enum had gained a label
- [http-16](bug-http-16-old-values-under-new-headings.md): The console showed one view's values under another's headings
- [leads-01](bug-leads-01-sink-takes-a-users-table.md): A new sink deleted the rows of a user's own table
- [leads-02](bug-leads-02-slow-purge-stops-views.md): A slow pattern in a purge stopped every view
- [leads-03](bug-leads-03-slow-check.md): A slow `CHECK` froze a gateway
- [leads-04](bug-leads-04-backup-inside-engine.md): A backup within an engine's folder was swept away
- [leads-05](bug-leads-05-members-that-cannot-meet.md): A replica whose members could not reach each other stood still for ever
- [leads-06](bug-leads-06-resume-across-a-replanning.md): A subscriber that resumed across a replanning kept an error for good
- [leads-07](bug-leads-07-search-waits-for-hung-worker.md): A restarted gateway waited for a worker whose disk hung
- [leads-08](bug-leads-08-search-path.md): A role's view could take the place of a table on an administrator's search path
- [leads-09](bug-leads-09-protocol-mistakes-accepted.md): Four mistakes that PostgreSQL refuses were accepted
- [leads-10](bug-leads-10-serializable-and-a-replaced-view.md): A serializable transaction ignored the replacement of a view
- [leads-11](bug-leads-11-http-corners.md): Four small promises of the HTTP API were broken
- [leads-12](bug-leads-12-late-sync.md): A single statement conflicted if its `Sync` came late
- [leads-13](bug-leads-13-audit-listing.md): Long records pushed others out of `SHOW AUDIT LOG`
- [leads-14](bug-leads-14-stale-reads-after-revocation.md): A revoked token went on reading with `max_staleness`
- [leads-15](bug-leads-15-constraint-on-old-rows.md): A table with a lateness could not get a constraint
- [leads-16](bug-leads-16-duckdb-names-differ-in-case.md): The DuckDB script showed one table under another's name
- [leads-17](bug-leads-17-slips-around-a-restore.md): Two slips around a restore went wrong in silence
- [leads-18](bug-leads-18-hidden-unions.md): A live query escaped the limit on unions through a hidden view
- [leads-19](bug-leads-19-renewed-uses.md): Renewal made a member of a copy of `clients.pem`
- [leads-20](bug-leads-20-shadow-names.md): A role could take the name of a replacement's shadow view
- [leads-21](bug-leads-21-failing-leader-retakes-lease.md): A leader whose compaction failed took every next lease
- [log-01](bug-log-01-resend-acknowledges-rows-never-applied.md): A resend was acknowledged with rows that were never applied
- [log-02](bug-log-02-overlapping-backups.md): Two backups at once damaged their folder
- [log-03](bug-log-03-load-again-doubles-rows.md): `deltaflow load` doubled rows when it was run again
- [log-04](bug-log-04-resend-of-applied-batch-is-refused.md): A resend of an applied batch was refused
- [log-05](bug-log-05-one-value-stops-compaction.md): One computed value stopped compaction and backups
- [log-06](bug-log-06-small-numerics-exhaust-memory.md): Tiny numerics made compaction take gigabytes
- [log-07](bug-log-07-failed-sync-in-compaction.md): A failed sync in compaction did not stop the process
- [log-08](bug-log-08-duckdb-script-after-rename.md): The DuckDB script lost values after a column was renamed
- [log-09](bug-log-09-sequencer-without-bucket-keeps-lease.md): A sequencer that the bucket refused kept the compaction lease
- [log-10](bug-log-10-joint-quorum.md): One store's death during the move of a witness stopped all input
- [log-11](bug-log-11-load-skips-an-equal-file.md): `deltaflow load` skipped a file that equalled another
- [log-12](bug-log-12-added-columns-exhaust-memory.md): Old files were widened whole when a replica read them
- [log-13](bug-log-13-constraint-loses-unarchived-windows.md): A new constraint lost the windows that an archive had yet to store
- [log-14](bug-log-14-stalled-deletions.md): One stalled disk held up compaction
- [log-15](bug-log-15-full-disk-not-freed-by-drop.md): Dropping a table freed nothing on a disk too full to rewrite another
- [log-16](bug-log-16-stalled-third-write.md): One stalled disk made a gateway keep a minute of input
- [log-17](bug-log-17-purge-condition-exhausts-memory.md): The condition of a purge took gigabytes
- [log-18](bug-log-18-old-backup-forgets-producers.md): A backup that was over a week old forgot every producer
- [memory-01](bug-memory-01-deleting-wide-rows.md): A small batch of deletes killed the server at every start
- [memory-02](bug-memory-02-one-sparse-batch.md): One small batch for a wide table killed the server at every start (partly open)
- [memory-03](bug-memory-03-compaction-widens-whole-files.md): Compaction widened whole files after columns were added
- [memory-04](bug-memory-04-purge-condition-exhausts-memory.md): The condition of a purge took gigabytes
- [memory-05](bug-memory-05-views-fill-the-disk.md): Three large views filled the disk, and none was suspended
- [memory-06](bug-memory-06-full-worker-disks.md): Input was accepted until workers with full disks died
- [memory-07](bug-memory-07-errors-pile-up.md): A view's errors piled up without limit
- [memory-08](bug-memory-08-one-large-write-under-many-views.md): Hundreds of views each held their own part of one large write
- [memory-09](bug-memory-09-thousands-of-views.md): Enough small views kept the server from starting
- [memory-10](bug-memory-10-join-of-many-columns.md): A join of many columns made pieces of gigabytes
- [memory-11](bug-memory-11-deaths-in-a-new-view.md): Deaths in a new view's first content never suspended it
- [memory-12](bug-memory-12-slow-new-view.md): A slow new view kept the log from being trimmed, and stopped all input
- [memory-13](bug-memory-13-slow-view-refuses-other-tables.md): A slow view with another on top of it held back other tables
- [memory-14](bug-memory-14-suspended-for-other-rows.md): Cheap views were suspended for a hot key that they did not name
- [memory-15](bug-memory-15-slow-view-delays-every-restart.md): A lagging view delays every restart
- [memory-16](bug-memory-16-history-of-small-changes.md): The minute of history was not counted if it came as small changes
- [memory-17](bug-memory-17-deferred-upserts-exhaust-memory.md): Compaction applied two million upserts at once, whatever the budget
- [memory-18](bug-memory-18-state-that-cannot-spill.md): State that cannot spill grew past the budget, spread over many views
- [memory-19](bug-memory-19-percentiles-of-wide-values.md): A percentile read the wide values of all its groups at once
- [memory-20](bug-memory-20-expiry-after-an-outage.md): Expiry after an outage ended the process several times
- [memory-21](bug-memory-21-lookups.md): A lookup could take 512 MiB on each thread
- [memory-22](bug-memory-22-decoding-is-outside-the-budget.md): Batches that were decoded at once took several times the budget
- [memory-23](bug-memory-23-check-of-a-whole-batch.md): A `CHECK` was computed for a whole batch at once
- [memory-24](bug-memory-24-syntax-of-a-long-statement.md): One long `INSERT` took 200 times its size
- [memory-25](bug-memory-25-write-gathered-before-its-size-is-checked.md): An `INSERT ... SELECT` took too much memory before it was refused
- [memory-26](bug-memory-26-statements-of-an-open-transaction.md): An open transaction kept its statements outside any budget
- [memory-27](bug-memory-27-slow-readers.md): Thousands of slow subscribers were not counted
- [memory-28](bug-memory-28-very-wide-rows.md): A view of very wide rows took the process far past its budget
- [memory-29](bug-memory-29-samples-of-dropped-tables.md): A gateway kept a sample of every table that it had ever written to
- [memory-30](bug-memory-30-copies-left-by-add-column.md): Each `ADD COLUMN` left a copy of the table that nothing read
- [memory-31](bug-memory-31-idle-producers.md): The receipts of idle producers did not fit in a small budget
- [memory-32](bug-memory-32-verify-has-its-own-budget.md): `VERIFY` had a budget of its own
- [memory-33](bug-memory-33-marrow-under-a-small-budget.md): Marrow's views overran a budget of 512 MiB
- [memory-34](bug-memory-34-endless-first-content.md): An endless new view or query was never stopped
- [operations-01](bug-operations-01-etcd-on-every-interface.md): etcd listened on every interface if its host was a name
- [operations-02](bug-operations-02-former-authority.md): Renewal signed certificates with a former authority's key
- [operations-03](bug-operations-03-dbt-stale-view.md): dbt left a view stale when a table gained a column
- [operations-04](bug-operations-04-session-that-does-not-read.md): A session whose client did not read could not be ended
- [operations-05](bug-operations-05-unusable-certificate.md): Running nodes loaded a certificate that nobody would accept
- [operations-06](bug-operations-06-pages-stay-green.md): The console's pages stayed green while nothing answered
- [operations-07](bug-operations-07-ready-while-no-input-is-taken.md): `/readyz` succeeded while every batch was refused
- [operations-08](bug-operations-08-audit-flood.md): Any token could keep everyone's refusals out of the audit log
- [operations-09](bug-operations-09-dbt-add-column.md): dbt could not add a column to an input table with no `partition_by`
- [operations-10](bug-operations-10-token-file.md): A cluster lost the token that it was given in a file
- [operations-11](bug-operations-11-lag-of-zero.md): A gateway reported no lag while no view answered
- [operations-12](bug-operations-12-anothers-folder.md): Commands acted on another's folder
- [operations-13](bug-operations-13-cancelled-upload.md): A batch that was cancelled during its upload was applied
- [operations-14](bug-operations-14-dbt-drops-sinks.md): A full refresh by dbt dropped sinks and grants
- [pieces-01](bug-pieces-01-passing-pairs.md): Pairs that exist at no time stopped a view
- [pieces-02](bug-pieces-02-ties-that-lose.md): Ties that lose suspended a rank with one row
- [pieces-03](bug-pieces-03-passing-errors.md): Errors and work of pairs that exist at no time suspended a view
- [pieces-04](bug-pieces-04-expired-winner-over-a-band-join.md): A LIMIT over a band join kept expired rows for ever
- [plans-01](bug-plans-01-a-lookup-picks-two-rows.md): A lookup picked two different latest rows
- [plans-02](bug-plans-02-final-windows-change.md): Alterations changed windows that were final
- [plans-03](bug-plans-03-a-live-query-picks-two-rows.md): A live query picked two different rows
- [plans-04](bug-plans-04-a-row-subquery-mixes-two-rows.md): A subquery of several columns mixed two rows
- [plans-05](bug-plans-05-not-in-keeps-a-total.md): NOT IN kept the total of a ROLLUP
- [plans-06](bug-plans-06-a-new-enum-label.md): A new enum label broke views
- [plans-07](bug-plans-07-equal-numerics-in-recursion.md): A recursive UNION took 1.0 and 1.00 for different rows
- [plans-08](bug-plans-08-a-column-with-now.md): A column with now() made a view compute all the others
- [plans-09](bug-plans-09-constraint-on-old-rows.md): No constraint could be added to a table with a row older than its lateness
- [promises-01](bug-promises-01-batches-refused-during-truncate.md): Good batches got 404 while their table was truncated twice
- [promises-02](bug-promises-02-query-by-a-former-retention.md): A query answered by a table's former retention
- [promises-03](bug-promises-03-update-revives-expired-rows.md): An update brought back rows that a shorter retention had removed
- [promises-04](bug-promises-04-kills-suspend-a-view.md): Kills from outside left a healthy view suspended
- [sql-01](bug-sql-01-view-text.md): A view was bound again from a print that meant something else
- [sql-02](bug-sql-02-subscribe-text.md): `SUBSCRIBE (query)` ran the inside of a constant as SQL
- [sql-03](bug-sql-03-copy-then-truncate.md): Copying a table and then truncating or dropping it lost rows
- [sql-04](bug-sql-04-drop-after-one-read.md): A transaction that read once and dropped a table was not checked
- [sql-05](bug-sql-05-create-table-as-then-delete.md): `CREATE TABLE AS` followed by `DELETE` lost rows
- [sql-06](bug-sql-06-now-moves-in-a-transaction.md): `now()` moved within a transaction
- [sql-07](bug-sql-07-failed-create-table-as-commits.md): A failed `CREATE TABLE AS` committed what came before it
- [sql-08](bug-sql-08-insert-under-a-former-definition.md): An insert committed under a definition that was no longer in force
- [sql-09](bug-sql-09-invalid-utf8.md): A statement that was not UTF-8 was stored as other text
- [sql-10](bug-sql-10-committed-write-is-cancelled.md): A write that had committed was reported as cancelled
- [sql-11](bug-sql-11-lock-inside-a-write.md): `FOR UPDATE` inside a write was ignored
- [sql-12](bug-sql-12-repeatable-read-sees-definitions.md): `REPEATABLE READ` saw a later `TRUNCATE` or replacement
- [sql-13](bug-sql-13-write-of-no-rows.md): Under `REPEATABLE READ`, a write of no rows read past the snapshot
- [sql-14](bug-sql-14-second-run-changes-rows.md): A second run changed rows that the client had read back
- [sql-15](bug-sql-15-pages-skip-equal-values.md): Pages lost rows whose values were equal but written differently
- [sql-16](bug-sql-16-an-index-changes-pages.md): An index changed which tied rows a page had
- [sql-17](bug-sql-17-order-of-an-insert.md): An `INSERT` ignored the order of its rows
- [sql-18](bug-sql-18-prepared-in-list.md): A prepared `IN` list changed its answer
- [sql-19](bug-sql-19-settings-dropped-in-silence.md): Settings were dropped in silence
- [sql-20](bug-sql-20-table-filled-twice.md): Two `CREATE TABLE IF NOT EXISTS ... AS` filled one table twice
- [sql-21](bug-sql-21-constraint-on-a-busy-table.md): A constraint could not be added to a table that was being written
- [sql-22](bug-sql-22-small-silent-differences.md): Seventeen small statements had another answer than PostgreSQL's
- [sql-23](bug-sql-23-constant-grouping-keys.md): A constant key of a ROLLUP made every equal constant null
- [sql-24](bug-sql-24-order-of-an-answer.md): The check at a commit ignored the order of an answer
- [sql-25](bug-sql-25-prepared-statement-and-a-new-label.md): A prepared statement refused a new label of an enum
- [planner-01](bug-planner-01-equal-ages-do-not-tie.md): Equal ages did not tie
- [planner-02](bug-planner-02-array-join-ignores-its-key.md): A join on an array test ignored its key
- [planner-03](bug-planner-03-many-comparisons-with-the-clock.md): Six comparisons with `now()` were too complex
- [follow-37](bug-follow-37-upgrade-finds-views-too-complex.md): An upgrade suspended views as too complex
- [stress-15](bug-stress-15-long-array-stalls-a-join.md): One long array stalled its join
- [core-06](bug-core-06-recursion-merges-outer-values.md): A correlated recursion merged equal outer values
- [public-01](bug-public-01-lists-are-sorted-apart.md): The lists of one group were sorted apart
- [public-06](bug-public-06-subquery-in-two-branches.md): A subquery in two branches lost both guards
- [public-07](bug-public-07-arithmetic-does-not-guard.md): A term with arithmetic did not guard a subquery
- [public-09](bug-public-09-rollup-key-inside-an-expression.md): A key of `ROLLUP` was found where it was not written
- [public-12](bug-public-12-rows-with-nulls.md): Rows with nulls were tested differently
- [public-14](bug-public-14-spread-of-tiny-floats.md): Statistics of tiny floats failed
- [public-15](bug-public-15-similar-to-in-brackets.md): `SIMILAR TO` lost its place in brackets
- [public-16](bug-public-16-forms-in-brackets.md): Forms in the brackets of a pattern were misread
- [known-01](bug-known-01-first-alternative.md): A regular expression took its first alternative
- [known-02](bug-known-02-documented-differences.md): Documented differences gave other values
- [known-03](bug-known-03-excluded-row-breaks-a-view.md): An inner row of an as-of join broke its view
- [follow-30](bug-follow-30-six-small-differences.md): Six small statements differed from PostgreSQL
- [K21](bug-K21-silent-differences.md): The manual listed silent differences from PostgreSQL
- [K22](bug-K22-errors-of-excluded-rows.md): Views failed on rows that their queries exclude
- [K23](bug-K23-bound-of-a-period-overflows.md): A period's end failed a row without a match
- [K24](bug-K24-partial-sums-overflow.md): Whether a sum overflows depends on how its rows are divided
- [state-01](bug-state-01-rank-loses-ties.md): A rank lost ties when many rows expired at once
- [state-02](bug-state-02-refill-reads-too-much.md): A LIMIT 10 was suspended when its best rows were deleted
- [state-03](bug-state-03-window-overshoots-deleted-rows.md): A view with lag was suspended when a range of rows was deleted
- [state-04](bug-state-04-list-keeps-every-version.md): A new list gathered every version of a busy row
- [upgrade-01](bug-upgrade-01-commands-on-several-machines-deadlock.md): Commands on several machines waited for each other
- [upgrade-02](bug-upgrade-02-rerun-waits-for-workers-that-are-gone.md): A command waited for workers that other machines had removed
- [upgrade-03](bug-upgrade-03-rerun-after-a-power-cut.md): After a power cut, commands waited in silence
- [upgrade-04](bug-upgrade-04-slow-live-query-blocks-the-takeover.md): A slow live query kept a standby pool from taking over
- [upgrade-05](bug-upgrade-05-rolling-update-of-one-shard-sticks.md): A rolling update stuck if a replica had several processes
- [upgrade-06](bug-upgrade-06-rerun-ignores-the-new-size.md): A command that was run again ignored the new size
- [upgrade-07](bug-upgrade-07-replica-a-minute-behind-never-catches-up.md): A replica that was a minute behind never caught up
- [views-01](bug-views-01-expired-winner.md): A LIMIT over a join kept expired rows for ever
- [views-02](bug-views-02-ties-in-a-dimension.md): A dimension with ties lost its rows
- [views-03](bug-views-03-suspended-for-other-rows.md): Views were suspended for rows that they excluded
- [views-04](bug-views-04-large-bounds-on-now.md): A large bound on now() broke a view
- [views-05](bug-views-05-guards-beside-now.md): Guards did not protect what was compared with now()
- [views-06](bug-views-06-a-failing-row-is-dropped.md): A failing row was left out in silence
- [views-07](bug-views-07-a-view-on-a-shared-window.md): A view on a sliding window was suspended
- [views-08](bug-views-08-odd-time-zones.md): The local hour was stale in a zone with an odd offset
- [views-09](bug-views-09-where-guards-a-key.md): WHERE did not guard a join's key
- [views-10](bug-views-10-a-bad-row-breaks-siblings.md): A row that no view selected broke all the views of a plan
- [views-11](bug-views-11-equal-winners-across-shards.md): A top-k over several shards lost copies of equal rows
- [views-12](bug-views-12-final-view-lacks-sealed-windows.md): A final view lacked windows that a former lateness had sealed
- [views-13](bug-views-13-one-row-takes-two-places.md): One row took two places in a ranking
- [views-14](bug-views-14-definitions-starve-a-backfill.md): A large view never began while other definitions changed
- [views-15](bug-views-15-inexact-turning-points.md): Views of `now()` differed from their own queries
- [Debezium's defaults](bug-debezium-defaults-lose-values.md): Debezium's default settings lose values
- [Kafka's cleanup](bug-kafka-cleanup-hides-deletes.md): A topic's retention or compaction hid deletes
- [Schema contexts](bug-schema-from-another-context.md): An Avro record could be read by a schema of another context
- [Replicated types](bug-replicated-types-compare-as-text.md): Replicated columns of other types were compared as text
- [Inherited rows](bug-source-drops-inherited-rows.md): A replicated parent lacked the rows of the tables that inherit from it
- [Expiring rows](bug-transaction-outlives-its-rows.md): A transaction acted on rows that had expired by its stamp
- [history-01](bug-history-01-expired-row-returns-after-two-updates.md): A second update brought back an expired row
- [history-02](bug-history-02-expiry-behind-a-view.md): A transaction relied on an expired row through a view
- [history-03](bug-history-03-expiry-before-the-first-write.md): A row was copied out after it had expired
- [history-04](bug-history-04-expiry-of-a-row-that-hid-others.md): A serializable read missed the expiry of a row that it did not return
- [history-06](bug-history-06-search-fails-on-excluded-rows.md): A query failed only under `SERIALIZABLE`
- [review-01](bug-review-01-expiry-behind-a-materialized-view.md): `FOR UPDATE` of a view vouched for an expired row
- [review-02](bug-review-02-expiry-of-a-row-that-hid-another.md): An expiry that brought in another row went unnoticed
- [review-03](bug-review-03-expiry-before-the-table-is-changed.md): A copy kept a row that had expired before `TRUNCATE`
- [review-04](bug-review-04-retention-makes-excluded-rows-fail.md): A retention made writes fail on rows that they exclude
- [review-09](bug-review-09-own-shorter-retention.md): A script acted on the rows that it had just expired
- [follow-26](bug-follow-26-view-of-the-clock-goes-stale.md): A serializable transaction relied on a row that had left a view by `now()`
- [follow-32](bug-follow-32-search-lists-every-pair.md): A serializable query took minutes on a table with a retention
- [K19](bug-K19-stream-of-expiries-is-counted.md): Rows that expire in a stream were counted after they had gone
- [K81](bug-K81-renewing-rows-that-keep-expiring.md): A statement that renewed rows that keep expiring always failed
- [operator-01](bug-operator-01-resuming-across-a-restore.md): A subscriber resumed across a restore
- [follow-15](bug-follow-15-live-query-across-a-restore.md): A live query and `SUBSCRIBE` resumed across a restore
- [follow-16](bug-follow-16-live-query-in-another-table.md): A live query resumed in a table that hid its own
- [clients-01](bug-clients-01-live-query-after-a-new-column.md): A live query resumed in the answer that has a new column
- [clients-13](bug-clients-13-renewed-token-with-other-values.md): A page kept one customer's rows under another's token
- [known-04](bug-known-04-as-of-between-two-ticks.md): A read between two ticks had rows that had expired
- [K20](bug-K20-all-views-leaves-some-out.md): `views=*` left out suspended views in silence
- [core-01](bug-core-01-do-nothing-after-a-new-key.md): `ON CONFLICT DO NOTHING` replaced a row
- [retry-03](bug-retry-03-browser-cannot-reconnect.md): An `EventSource` with a self-signed token could not reconnect
- [retry-04](bug-retry-04-upgraded-logs-share-an-identity.md): Two upgraded engines accepted each other's positions
- [retry-05](bug-retry-05-repeatable-read-fails-for-rows-left-out.md): `REPEATABLE READ` failed for rows that it had left out
- [console-01](bug-console-01-script-runs-twice.md): The console ran an `UPDATE` twice
- [console-02](bug-console-02-end-restarts-the-script.md): Ending a script's session started it again
- [console-03](bug-console-03-run-is-forgotten.md): A run was forgotten at a change of page
- [console-04](bug-console-04-several-selections.md): The whole editor ran although a line was highlighted
- [core-05](bug-core-05-read-of-the-catalog-goes-stale.md): A serializable transaction outlasted the absence of a table
- [core-02](bug-core-02-now-from-before-an-outage.md): `now()` was the time at which an outage began
- [Old files](bug-load-forgets-files.md): `load` repeated a file that it had not met for a week
- [Final windows](bug-sink-deletes-final-windows.md): A sink deleted final windows when they expired
- [connect-10](bug-connect-10-outage-loses-windows.md): An outage of the engine lost final windows
- [connect-03](bug-connect-03-new-column-skips-windows.md): A sink that created a table or a column skipped final windows
- [connect-12](bug-connect-12-replacement-doubles-windows.md): A replaced view wrote a final window twice
- [connect-11](bug-connect-11-purged-windows-stay.md): A purged window stayed in sinks
- [review-08](bug-review-08-shorter-lateness-hides-windows.md): A shorter lateness hid missed windows from a PostgreSQL sink
- [follow-01](bug-follow-01-keyed-sink-skips-windows.md): A shorter lateness hid missed windows from a keyed sink
- [K9](bug-K9-absent-sink-misses-windows.md): A sink that was away missed final windows for good
- [K26](bug-K26-purge-changes-final-windows.md): Erasure and finality contradicted each other
- [connect-06](bug-connect-06-cascade-empties-a-table.md): A change to a row deleted the rows that referred to it
- [follow-02](bug-follow-02-child-tables-multiply-rows.md): A table with children gained a copy of its view at each change
- [user-09](bug-user-09-open-transaction-reads-a-gap.md): An open transaction read a gap in an archive
- [edge-06](bug-edge-06-final-window-shrinks.md): A final window shrank in an open transaction
- [user-10](bug-user-10-purged-progress.md): A purge of an archive's progress doubled its totals
- [user-11](bug-user-11-dropped-sink-leaves-gaps.md): The view of a dropped archive showed gaps
- [edge-07](bug-edge-07-retention-undoes-a-replacement.md): A new retention undid the replacement of an archive's view
- [K10](bug-K10-restored-source-drops-the-slot.md): A restored source dropped the original's replication slot
- [tools-03](bug-tools-03-restored-sink-overwrites-windows.md): A restored sink overwrote final windows with short totals
- [edge-10](bug-edge-10-sink-drops-leading-zeros.md): A sink stored the text '01067' as 1067
- [edge-11](bug-edge-11-keyed-sink-in-another-format.md): A keyed sink took records of the other format for its own
- [edge-09](bug-edge-09-narrower-key-merges-rows.md): A narrower key merged replicated rows
- [connect-01](bug-connect-01-standby-hides-a-truncation.md): A synchronous standby hid the truncation of a partition
- [connect-04](bug-connect-04-second-snapshot-keeps-deleted-rows.md): Rows that were deleted before Debezium's second snapshot stayed
- [connect-05](bug-connect-05-added-partitions-reorder-a-key.md): Old versions of rows won after a topic gained partitions
- [connect-08](bug-connect-08-debezium-loses-types.md): Debezium lost the values of several types
- [connect-09](bug-connect-09-renamed-column-becomes-null.md): A column that was renamed behind Debezium became null
- [connect-14](bug-connect-14-partitioned-table-stands-still.md): The copy of a partitioned table never changed
- [follow-03](bug-follow-03-source-starts-after-the-snapshot.md): A new source began after Debezium's snapshot had expired
- [follow-04](bug-follow-04-compaction-hides-records.md): Compaction removed unread records without a note
- [follow-20](bug-follow-20-avro-read-as-debezium.md): Plain Avro was read with Debezium's notations
- [follow-21](bug-follow-21-avro-aliases.md): An Avro field that was renamed with an alias became null
- [follow-22](bug-follow-22-migrations-behind-debezium.md): Migrations behind Debezium left the table wrong
- [edge-12](bug-edge-12-stale-large-value.md): An update took a large value from an outdated row
- [edge-13](bug-edge-13-column-null-for-its-case.md): A replicated column stayed null for the case of its name
- [K13](bug-K13-repeated-events.md): Debezium's repeated events took rows back
- [K14](bug-K14-stopped-source-passes-for-fresh.md): The views of a stopped source passed for fresh
- [K82](bug-K82-markers-look-like-lost-deletes.md): The markers of transactions stopped a healthy source
- [outside-pg18](bug-outside-pg18-generated-columns.md): Published generated columns led to a snapshot for each commit
- [outside-batches](bug-outside-batches-pass-the-topics-limit.md): A sink's batches passed its topic's limit
- [connect-02](bug-connect-02-partition-attached-in-a-snapshot.md): A snapshot had a partition that was attached after it began
- [connect-07](bug-connect-07-expired-row-lifts-the-guard.md): The delete of an expired row let a table answer without a refused one
- [connect-15](bug-connect-15-publication-made-again.md): A source never recovered once its publication was made again
- [connect-13](bug-connect-13-returning-row-is-refused.md): A sound row was refused when it returned to a row filter
- [Purged values](bug-access-purged-values-in-logs.md): A purged value lived on in the audit log and the server's log
- [The console's scripts](bug-console-scripts.md): The console ran more than was asked for, and did not say what it had committed
- [The console's pages](bug-console-stale-state.md): The console's pages showed what was no longer so, or only a part
- [The catalog's casts](bug-sql-catalog-casts.md): The catalog's types were cast as the types that store them
- [Wide series](bug-sql-wide-series.md): A series of bigints overflowed although all its values fit
- [Refused change events](bug-refused-change-leaves-a-stale-row.md): A refused change event left a stale row

## In slabs, shared chains and walks

- [A stream that had become small lost its rows at a restart](bug-coded-slabs-restored-into-the-spine.md)
- [The retractions of a coded slab were merged without end](bug-retractions-coded-without-end.md)
- [A shared chain of joins left out a table that was joined through a dimension](bug-found-860-a-shared-chain-lost-a-join.md)
- [A divisor that was rounded to zero failed a query for a row that a join excludes](bug-found-861-a-divisor-rounded-to-zero.md)
- [`lag` and other short frames stored the retractions of expired rows](bug-found-862-short-frames-stored-expiries.md)
- [A window that was partitioned by the event time kept rows that had gone](bug-found-863-a-walk-hid-rows-keyed-by-time.md)
- [found-960](bug-found-960-syncs-blocked-a-single-threaded-runtime.md): On a single-threaded runtime, every sync of the log stopped the whole engine
- [found-970](bug-found-970-purges-keep-a-recovery-from-ending.md): Frequent purges keep a recovery from ending (open)
- [K1](bug-K1-start-with-a-wrong-clock.md): A wrong clock expires rows for good (K1, K2 and K3)
- [K11](bug-K11-audit-after-the-answer.md): A crash lost the audit records of answered requests
- [K5](bug-K5-disk-replaced-under-a-node.md): A disk that was replaced under a running node went unnoticed
- [clients-06](bug-clients-06-time-after-a-hyphen.md): `2027-01-03-09:30:00` was stored as midnight
- [clients-07](bug-clients-07-frame-applied-in-part.md): A frame that was applied in part was reported as refused
- [clients-09](bug-clients-09-offset-dropped-in-text.md): One instant was stored as two times
- [clients-14](bug-clients-14-refusal-was-not-final.md): A batch that was reported as refused was applied later
- [clients-15](bug-clients-15-redirect-as-receipt.md): The answer to a redirected request passed for a receipt
- [clients-19](bug-clients-19-forked-producer.md): A forked producer got receipts for batches that were not stored
- [core-03](bug-core-03-certificate-from-the-future.md): A jump of the clock left a certificate that nobody accepted
- [core-04](bug-core-04-stale-ticks-beside-checkpoints.md): `serve` started on stale ticks, and answered without acknowledged rows
- [disks-04](bug-disks-04-two-histories-spliced.md): Workers went on from one history of the log into another
- [edge-01](bug-edge-01-dbt-microbatch.md): A dbt microbatch model had only its last batch
- [edge-02](bug-edge-02-forks-share-a-connection.md): Forked processes read each other's answers
- [edge-03](bug-edge-03-parameter-typed-by-another-use.md): A parameter that was used twice took the wrong type
- [edge-04](bug-edge-04-portal-sees-later-writes.md): A portal saw the writes between its `Bind` and its first fetch
- [edge-05](bug-edge-05-dbt-renamed-source.md): Renaming a dbt model of a source counted every record twice
- [edge-08](bug-edge-08-copy-keeps-a-quoted-null-marker.md): `COPY (NULL $$NA$$)` stored the marker as text
- [follow-05](bug-follow-05-sweep-takes-a-nested-backup.md): A sweep deleted backups in a folder below its own
- [follow-06](bug-follow-06-seed-takes-a-table.md): A dbt seed deleted the rows of an input table
- [follow-09](bug-follow-09-impossible-date.md): A date that does not exist was read in another order
- [follow-10](bug-follow-10-ambiguous-zones.md): China's `CST` was read as Chicago's
- [operator-02](bug-operator-02-sweep-takes-the-backups.md): A cluster that was restored into its backups' prefix deleted them
- [public-02](bug-public-02-quoted-array-is-rounded.md): A quoted array was rounded to the column beside it
- [public-03](bug-public-03-substr-takes-a-pattern.md): `substr(text, $1)` matched a pattern
- [public-08](bug-public-08-clauses-after-brackets.md): Clauses after brackets were applied too late
- [public-10](bug-public-10-quoted-time-becomes-a-date.md): A quoted time beside a date lost its hours
- [public-11](bug-public-11-prefix-operator.md): A prefix operator took too little
- [public-17](bug-public-17-ntile-of-a-parameter.md): `ntile($1)` was said to be zero
- [tools-02](bug-tools-02-backup-from-the-future.md): A restore took a backup from a wrong clock for the latest
- [tools-04](bug-tools-04-stale-ticks-sweep-later-files.md): `serve` started on stale ticks, and answered without acknowledged rows
- [tools-05](bug-tools-05-catalog-queries-too-complex.md): Tools' queries of the catalog were refused as too complex
- [user-01](bug-user-01-a-year-is-360-days.md): A retention of a year lasted 360 days
- [user-03](bug-user-03-names-in-a-schema.md): The catalog misnamed the indexes and enums of a schema
- [user-04](bug-user-04-old-rows-dropped-in-silence.md): Old rows were confirmed and dropped, even without a retention
- [user-05](bug-user-05-earliness-keeps-a-row-in.md): An earliness kept earlier bad rows from being deleted
- [user-07](bug-user-07-named-key-is-not-found.md): A primary key forgot its name
- [user-08](bug-user-08-documented-statements.md): `CREATE TABLE t (a, b) AS` and `->>-1` were refused
- [user-12](bug-user-12-as-of-join-of-a-date.md): `ASOF JOIN` refused a date beside a timestamp
- [user-13](bug-user-13-retention-as-a-parameter.md): A retention given as a parameter was one second
- [user-14](bug-user-14-set-takes-any-tokens.md): `SET` took whatever followed for its value
- [user-15](bug-user-15-unused-parameter.md): A parameter that was never used was accepted
- [user-16](bug-user-16-trim-ignores-its-side.md): `trim(LEADING text, characters)` trimmed both ends
- [user-18](bug-user-18-pg-cursors.md): pandas could not stream a query object
- [clients-21](bug-clients-21-mended-parquet-repeats-rows.md): A mended Parquet file repeated its first rows
- [clients-02](bug-clients-02-again-then-plain.md): A file that was first loaded with `--again` was loaded once more
- [clients-03](bug-clients-03-moved-partitions.md): A moved folder was loaded twice
- [clients-04](bug-clients-04-own-resend.md): `load` took its own resend for an earlier load
- [clients-10](bug-clients-10-null-after-a-stop.md): `--null` after a stop left the marker as text
- [clients-11](bug-clients-11-link-to-a-partition.md): A link to a partition was loaded again, with nulls
- [clients-16](bug-clients-16-truncate-during-a-load.md): `TRUNCATE` during a load doubled rows
- [known-06](bug-known-06-grown-or-edited-file.md): A file that had grown or been edited was loaded twice (K18)
- [follow-08](bug-follow-08-other-line-ends.md): A file with other line ends repeated its rows
- [follow-23](bug-follow-23-file-of-the-first-release.md): A Parquet file that 0.1.0 had loaded was loaded again
- [follow-07](bug-follow-07-damaged-gzip.md): Rows of a damaged gzip file were loaded
- [clients-12](bug-clients-12-parquet-checksums.md): Parquet's checksums were not checked
- [follow-33](bug-follow-33-more-table-formats.md): Folders of DuckLake and Databricks were loaded with their removed rows
- [clients-05](bug-clients-05-text-after-a-quote.md): Text after a closing quote was stored garbled
- [follow-11](bug-follow-11-header-not-utf-8.md): A header that was not UTF-8 lost a column
- [known-05](bug-known-05-empty-rows.md): A spreadsheet's empty rows became rows of nulls (K17)
- [clients-08](bug-clients-08-frame-index.md): `insert_frame` dropped a named index
- [follow-12](bug-follow-12-range-index-in-parquet.md): `load` dropped an evenly spaced index of pandas
- [clients-18](bug-clients-18-doubles-as-strings.md): TypeScript got some doubles as strings
- [clients-20](bug-clients-20-watch-stale-order.md): `watch` kept a stale order
- [follow-13](bug-follow-13-python-values-in-jsonb.md): Python sent numbers and booleans inside `jsonb` as strings
- [follow-14](bug-follow-14-rounded-numbers.md): Python and `watch` rounded numbers
- [K25](bug-K25-rows-are-not-checked-after-an-upgrade.md): Rows that a misread constraint admitted go unnoticed
- [K79](bug-K79-upgrade-suspends-sound-definitions.md): An upgrade suspends sound definitions that have a quote
- [clients-17](bug-clients-17-prepared-statement-keeps-old-names.md): A prepared statement gives values under the old names
- [follow-24](bug-follow-24-upgrade-condemns-a-sound-check.md): An upgrade condemns a sound `CHECK` with renamed columns
- [follow-27](bug-follow-27-keyed-sink-stops-after-a-new-column.md): A keyed sink stops after a new column
- [follow-28](bug-follow-28-current-schema-is-frozen.md): `current_schema` is frozen in a default and in a view
- [follow-29](bug-follow-29-upgrade-stops-an-archive.md): An upgrade stops an archive whose table has gained a column
- [public-04](bug-public-04-default-current-user-is-frozen.md): `DEFAULT current_user` is always `deltaflow`
- [public-05](bug-public-05-rules-keep-old-labels.md): A `CHECK` and a default go by an enum's old labels
- [public-13](bug-public-13-json-of-a-row-keeps-old-names.md): The JSON of a row keeps its columns' old names
- [retry-01](bug-retry-01-nested-backup-stops-sweeps.md): A backup beneath the folder `backups` stopped every sweep
- [retry-02](bug-retry-02-mark-blocks-a-restart.md): A named producer could not start again at a batch that had failed
- [retry-06](bug-retry-06-microbatch-bounds-in-a-macro.md): A microbatch model that got its bounds from a macro was frozen
- [retry-07](bug-retry-07-old-gateway-stops-a-restored-log.md): A gateway that outlived a restore stopped the restored cluster
- [review-05](bug-review-05-rules-keep-old-labels.md): A rule keeps an enum's old labels
- [review-06](bug-review-06-verify-condemns-a-final-view.md): `VERIFY` condemns a sound final view
- [review-07](bug-review-07-new-column-dooms-a-final-view.md): A new column makes the text of a final view invalid
- [tools-01](bug-tools-01-upgrade-purges-rows-that-were-kept.md): An upgrade repeats a `PURGE`, and erases rows that it had kept
- [user-02](bug-user-02-new-column-of-a-view-changes-its-readers.md): A view's new column changes its readers' answers
- [user-17](bug-user-17-other-rounding-counts-as-other-columns.md): Another rounding counts as other columns
- [known-07](bug-known-07-a-view-outlives-its-owners-grant.md): A role reads through its own view after its grant is revoked (K34)
- [known-08](bug-known-08-a-restart-opens-the-server.md): A restart opens a server whose last token was revoked (K33)
- [stress-05](bug-stress-05-errors-send-escape-codes.md): An error sends a row's escape codes to the terminal
- [stress-12](bug-stress-12-sessions-show-parameters.md): `SHOW SESSIONS` shows the values in a URL
- [inflow-01](bug-inflow-01-new-column-stays-null.md): A new export did not fill a new column
- [inflow-02](bug-inflow-02-grown-export-loads-its-tail.md): A new export for a table with a key loaded only its last rows
- [inflow-03](bug-inflow-03-old-file-stops-a-folder.md): A file that 0.3.0 had loaded stopped the load of its folder
- [inflow-04](bug-inflow-04-mark-of-another-file.md): A new file passed for one that 0.3.0 had loaded
- [inflow-05](bug-inflow-05-same-bytes-load-twice.md): A file that was fetched again was loaded twice after a column was renamed
- [inflow-07](bug-inflow-07-snapshot-deletes-another-tables-rows.md): After the upgrade, a snapshot deleted the rows of another upstream table
- [inflow-08](bug-inflow-08-future-record-holds-its-partition.md): A record that was dated in the future held up its partition
- [query-01](bug-query-01-rollup-of-two-parameters.md): Grouping sets were refused for keys that differed only in a parameter
- [query-02](bug-query-02-several-lists-are-slow.md): Several lists in one group are far slower than in 0.3.0
- [query-03](bug-query-03-subquery-stops-guarding.md): A subquery that could fail no longer guarded a join's key
- [record-01](bug-record-01-once-after-a-run-without-rows.md): A script with `once` can run again if its first run changed nothing
- [record-02](bug-record-02-filter-above-a-join.md): `REPEATABLE READ` failed for old rows that a filter above a join left out
- [record-03](bug-record-03-repeatable-read-of-a-large-timed-view.md): `REPEATABLE READ` can give two answers for a large view that time changes
- [record-04](bug-record-04-replaced-view-stays-closed.md): A role could not read a view that it replaced after a revocation
- [record-05](bug-record-05-as-of-before-not-before.md): A read stated a time before its `not_before`
- [record-06](bug-record-06-slow-clock-renews-a-certificate.md): A clock that is over a year behind replaces a sound certificate
- [windows-01](bug-windows-01-order-of-a-sinks-writes.md): A sink failed on valid changes to a table that a foreign key refers to
- [windows-02](bug-windows-02-upgrade-deletes-delivered-windows.md): The upgrade deleted final windows that a sink had kept
- [windows-03](bug-windows-03-new-sink-of-sessions-stops.md): A sink of final sessions that was created again stopped needlessly
- [query-04](bug-query-04-where-no-longer-guards-a-left-join.md): `WHERE` no longer guarded an outer join's condition
- [query-05](bug-query-05-grouped-extract-is-not-found.md): A grouped `extract` is not found beneath a cast
- [ci-01](bug-ci-01-dropped-source-leaves-its-slot.md): A source that was dropped just after its first snapshot left its slot behind
- [K87](bug-K87-invariants-of-key-tables.md): Releases did not check the invariants of key tables (K87, K88, K89)
- [ci-02](bug-ci-02-expiry-tests-get-57P03.md): Two tests of expiry got `57P03` on a starved machine
- [ci-03](bug-ci-03-read-behind-a-large-change-gets-503.md): A read that followed a large change got 503 from a healthy server (also K80)
- [K3](bug-K3-two-wrong-clocks.md): Two wrong clocks among the witnesses expired rows for good
- [K55](bug-K55-slow-clock-beside-a-dead-witness.md): With one witness down, another's clock held commit time back
- [K57](bug-K57-restart-beside-a-dead-witness.md): A witness that restarted while another was down stopped the cluster
- [K58](bug-K58-etcd-member-needs-a-restart.md): An etcd member can need a restart, and two lost disks need `--refound`
- [K60](bug-K60-worker-without-spare-cores.md): A worker with no cores to spare may never catch up
- [K61](bug-K61-restart-waits-for-new-views.md): A restart waits while costly views keep being created
- [K76](bug-K76-shard-that-is-down.md): While a shard is down input is refused, and after ten minutes subscribers start again
- [K77](bug-K77-history-of-a-replaced-view.md): A view's history begins again when it is replaced
- [K83](bug-K83-replica-and-its-twins-zone.md): A replica is not formed again in its twin's zone
- [disks-01](bug-disks-01-read-error-at-a-gateway.md): One read error ended a view at a gateway
- [disks-02](bug-disks-02-read-error-suspends-a-view.md): One read error suspended a view
- [disks-03](bug-disks-03-flipped-bit-in-etcd.md): One flipped bit in an etcd member kept the cluster from starting
- [disks-06](bug-disks-06-full-store-keeps-others-busy.md): A full store had the others send it the log over and over
- [follow-17](bug-follow-17-missing-bucket.md): A bucket that was missing for seconds ended the workers
- [follow-18](bug-follow-18-stores-of-a-lost-zone.md): The stores of a lost zone could not be replaced
- [follow-31](bug-follow-31-node-that-ignores-its-file.md): A gateway that ignored its file said that it had caught up
- [follow-35](bug-follow-35-sequencer-without-etcd.md): A standby sequencer that could not reach etcd said that it had caught up
- [history-05](bug-history-05-resize-after-a-resize.md): A resize straight after another never finished
- [history-08](bug-history-08-only-shard-returns-empty.md): With one shard, a subscriber did not outlast the loss of both workers
- [history-09](bug-history-09-sequencer-forgets-absent-workers.md): A new sequencer did not keep the log for workers that were away
- [K37](bug-K37-slow-readers-starve-ordered-reads.md): Two slow readers kept others from reading a large ordered view
- [K40](bug-K40-roles-share-audit-files.md): One role could push another's records out of the audit log
- [K93](bug-K93-former-catalogs-of-roles.md): The estimate of former catalogs left out most of a catalog
- [stress-01](bug-stress-01-key-table-widens-at-once.md): One batch that filled a wide table's empty columns overran the budget
- [stress-02](bug-stress-02-accounts-add-up.md): The gateway's accounts added up to more than the budget
- [stress-03](bug-stress-03-view-limit-ignores-workers.md): The limit on views ignored the number of workers
- [stress-09](bug-stress-09-purge-doubles-the-views.md): A `PURGE` held two of every view of its table
- [stress-13](bug-stress-13-long-rows-on-many-workers.md): Twelve workers copied very long rows at once
- [stress-14](bug-stress-14-input-stops-after-a-burst.md): Input stopped for 12 s after each burst of memory
- [K31](bug-K31-purged-rows-stay-in-files.md): Purged rows stay in files
- [K32](bug-K32-restore-brings-back-revoked-tokens.md): A restore brings back revoked tokens
- [K33](bug-K33-any-local-user-can-do-anything.md): With no flags, any local user can do anything
- [K34](bug-K34-revoked-token-reads-stale-views.md): A revoked token reads with max_staleness
- [K38](bug-K38-errors-quote-hidden-rows.md): A row's error quotes values that its reader may not see
- [K41](bug-K41-password-in-clear-text.md): A connector sends a password in clear text
- [K68](bug-K68-dead-gateway-leaves-shadow-views.md): A dead gateway leaves its shadow views
- [follow-25](bug-follow-25-backup-keeps-shadow-views.md): A backup keeps the shadow views of a purge
- [follow-34](bug-follow-34-one-cut-rebuilds-every-view.md): One gateway's cut makes a purge rebuild every view
- [follow-36](bug-follow-36-outage-leaves-shadow-views.md): An outage of the log leaves shadow views
- [history-07](bug-history-07-early-hang-up-leaves-shadow-views.md): An early hang-up leaves shadow views
- [history-10](bug-history-10-spare-keeps-purged-rows.md): A spare keeps purged rows
- [known-09](bug-known-09-a-purge-keeps-its-condition.md): A purge keeps its condition (K30)
- [operator-05](bug-operator-05-suspended-view-blocks-a-purge.md): A suspended view blocks a purge
- [operator-06](bug-operator-06-purge-starts-over-for-ever.md): A purge starts over for ever
- [stress-06](bug-stress-06-grant-outlives-a-shadow-view.md): A grant outlives a shadow view
- [stress-11](bug-stress-11-refused-row-names-hidden-tables.md): A refused row's error names hidden tables
- [K15](bug-K15-dropped-source-hides-refused-rows.md): A table that lacked refused rows passed for whole without its source
- [K8](bug-K8-views-omit-records-set-aside.md): Views answered without the records that a source had set aside
- [inflow-09](bug-inflow-09-snapshot-after-a-late-start.md): After `start = 'latest'`, a snapshot deleted the rows of other upstream tables
- [ledger-01](bug-ledger-01-object-aggregates-mix-two-rows.md): Two `jsonb_object_agg` took a repeated key's values from different rows
- [ledger-02](bug-ledger-02-deferrable-key-overwrites-a-row.md): A `DEFERRABLE` key overwrote a row
- [ledger-03](bug-ledger-03-alter-table-drops-what-it-added.md): `ALTER TABLE` dropped what it had just added
- [ledger-04](bug-ledger-04-transaction-counts-its-own-expired-rows.md): A transaction counted its own expired rows
- [ledger-05](bug-ledger-05-retention-only-hid-rows.md): A `DELETE` missed rows that a retention had only hidden
- [ledger-06](bug-ledger-06-cut-error-taken-for-a-refusal.md): The TypeScript library took an error that was cut off for a refusal
- [ledger-07](bug-ledger-07-rejected-padding-loses-a-guard.md): A cast failed for an excluded row if a later join rejected a left join's padding
- [ops-01](bug-ops-01-lengthened-retention-cannot-be-set-back.md): A retention that the upgrade had lengthened could not be set back
- [ops-03](bug-ops-03-dbt-keeps-a-stale-star.md): dbt left the readers of a model that had gained a column as they were
- [K17](bug-K17-line-of-totals.md): A line of totals is loaded as a row
- [K18](bug-K18-overlapping-exports.md): An export that overlapped an older one repeated rows
- [links-01](bug-links-01-column-grants-stop-a-snapshot.md): Rights on single columns were too few for a snapshot
- [links-03](bug-links-03-live-query-hides-a-failing-source.md): Live queries and `watch` hid a failing source
- [links-04](bug-links-04-second-snapshot-deletes-live-rows.md): Debezium's second snapshot deleted live rows
- [links-05](bug-links-05-avro-keeps-unknown-types-as-hex.md): Avro stored a composite as hexadecimal
- [links-06](bug-links-06-file-read-differently-loads-twice.md): A file whose every row was read differently was loaded twice
- [links-07](bug-links-07-old-stop-skips-a-keyed-export.md): An old stopped load made an export skip rows
- [links-08](bug-links-08-rotation-refuses-a-grown-file.md): After a rotation, `load` refused the successor's new rows
- [links-09](bug-links-09-replacement-deletes-expired-windows.md): A view that lost `EMIT FINAL` emptied its sinks
- [links-10](bug-links-10-namesake-column-jams-a-source.md): A new column with a better-fitting name jammed a source
- [ops-02](bug-ops-02-restored-sink-of-changes-retracts-windows.md): A restored sink of changes retracted final windows
- [ops-04](bug-ops-04-files-of-two-machines.md): `load` took the files of two machines for one
- [ops-07](bug-ops-07-upgrade-deletes-windows-from-a-topic.md): An upgrade deleted expired windows from a keyed topic
- [K7](bug-K7-restored-broker-hides-records.md): A restored broker can hide records from a source
- [console-05](bug-console-05-editor-loses-its-text.md): Signing in again erases the editor's text
- [console-06](bug-console-06-sessions-hides-clients.md): The Sessions page hides clients that have listed the sessions
- [console-07](bug-console-07-unknown-shown-as-zero.md): Unknown figures are shown as zero
- [console-08](bug-console-08-limits-are-rounded.md): A table's retention and lateness are rounded
- [console-09](bug-console-09-board-ignores-errors.md): The board is live while a row breaks one of its views
- [console-10](bug-console-10-timestamp-gets-a-zone.md): A timestamp without a zone is shown with a Z
- [console-13](bug-console-13-watched-view-grows.md): A watched view that grows freezes the tab
- [console-14](bug-console-14-chart-values.md): One infinite value flattens a chart
- [console-15](bug-console-15-track-stays-failed.md): The Track page stays failed
- [console-16](bug-console-16-track-omits-scans.md): The Track page leaves out a scan at an unknown hub
- [console-18](bug-console-18-long-script-is-lost.md): A very long script is lost without a word
- [console-20](bug-console-20-names-are-not-quoted.md): Some names are not quoted
- [console-22](bug-console-22-digit-leaves-a-list.md): A digit that is typed in a list switches the page
- [ring-04](bug-ring-04-frozen-machine-holds-time-back.md): A frozen machine handed its time to two witnesses that had rebooted
- [ring-05](bug-ring-05-worker-deleted-from-the-middle.md): Nodes adopted a list from whose middle a worker had been deleted
- [ring-06](bug-ring-06-witness-counts-its-own-absence.md): A witness took its own pause for a peer's absence
- [ring-01](bug-ring-01-first-retention-loses-windows.md): A first retention took windows from a sink that was behind
- [ring-02](bug-ring-02-deleted-own-row-comes-back.md): A longer retention brought back a transaction's own expired row
- [ring-03](bug-ring-03-upgrade-suspends-views-of-pairs.md): The upgrade suspended views of `jsonb_each(j) AS e`
- [ci-04](bug-ci-04-snapshot-takes-two-syncs-for-each-file.md): On a disk with slow syncs, a backup waits for minutes (open)
- [tight-01](bug-tight-01-another-user-picks-a-source-address.md): Another user gets in by choosing a source address
- [K16](bug-K16-replicated-text-sorts-by-bytes.md): Replicated text sorts by its bytes
- [flow-01](bug-flow-01-avro-takes-a-bytea-domain-for-text.md): Avro took a domain over `bytea` for text
- [flow-02](bug-flow-02-resumed-stream-loads-twice.md): A stream that was sent again with `--null` repeated rows
- [flow-03](bug-flow-03-resumed-keyed-load-undoes-later-rows.md): A resumed load of a table with a key undid later rows
- [flow-04](bug-flow-04-load-takes-a-month-for-thirty-days.md): `load` took a month for 30 days
- [flow-05](bug-flow-05-departed-table-is-locked.md): A table that left its publication while it lacked a row could never be read again
- [record-07](bug-record-07-renewed-view-is-called-dropped.md): A read says that a view has been dropped, when it was only built again (open)
- [K35](bug-K35-one-token-harms-others.md): A role or a token can harm others
- [K43](bug-K43-start-after-an-outage.md): A start after an outage once passed 256 MiB
- [K73](bug-K73-slow-views-hold-back-input.md): Two slow views held back the input of other tables for 10 s
- [K74](bug-K74-flood-of-errors-suspends-a-bystander.md): One view's flood of errors got another suspended
- [disks-05](bug-disks-05-mixed-changes-crawl.md): Mixed upserts and deletes made a restore crawl
- [disks-07](bug-disks-07-upserts-fill-the-stores.md): Deferred changes filled the stores for good
- [console-11](bug-console-11-json-is-shown-inexactly.md): JSON and arrays were not shown as they are
- [console-12](bug-console-12-answer-switches-the-page.md): The end of a query took the user to the SQL page
- [console-17](bug-console-17-another-engines-catalog.md): Another engine's catalog passed for current
- [console-19](bug-console-19-board-buttons-do-not-ask.md): The board's buttons did not show their statement
- [console-21](bug-console-21-hidden-tables-called-absent.md): A role that may see no table was told that there is none
- [keeper-01](bug-keeper-01-piecemeal-purge-leaves-rows.md): A purge on a tight disk left its rows in later backups
- [operator-03](bug-operator-03-purge-without-room.md): A purge without room stopped compaction for good
- [stress-04](bug-stress-04-load-outruns-compaction.md): A load that outran compaction got only 429 (K42)
- [keeper-02](bug-keeper-02-late-drop-does-not-free-compaction.md): Compaction stayed stopped on a table that had been dropped
- [keeper-03](bug-keeper-03-full-stores-with-one-down.md): With one store down, a full disk was not known as one
- [keeper-04](bug-keeper-04-piecemeal-purge-keeps-a-key.md): A purged key stayed in every later manifest
- [keeper-05](bug-keeper-05-purge-before-a-stop-stays-in-the-copy.md): A purge just before an outage left its rows in `before-outage`
- [keeper-06](bug-keeper-06-copy-is-purged-of-other-rows.md): A purge removed other rows from `before-outage` than from the table
- [keeper-07](bug-keeper-07-one-file-blocks-a-purge.md): One file that did not fit kept a purge from freeing others
- [K4](bug-K4-only-etcd-shows-lost-ticks.md): The log went on in silence although etcd showed that it had lost ticks
- [K57](bug-K57-etcd-begins-a-term-twice.md): A witness that was vouched for caught up to a shortened log
- [K78](bug-K78-longer-lateness-and-full-rooms.md): Timely rows can be refused
- [K91](bug-K91-twin-dies-during-a-shortcut.md): The shortcut to a twin's checkpoint assumes that the twin lasts
- [once-runs-on-a-silent-log](bug-once-runs-on-a-silent-log.md): A script with `once` ran its definitions again if the log was silent for 2 s
- [tally-01](bug-tally-01-new-label-restarts-every-live-query.md): A new label of any enum restarted every live query
- [zones-reshard-needs-machines](bug-zones-reshard-needs-machines.md): The manual's way to spread workers over zones was refused
- [user-06](bug-user-06-indexed-queries-read-whole-tables.md): Queries by an indexed numeric, interval or char read whole tables
- [K56](bug-K56-other-gateways-win-every-race.md): A large constraint lost every race to definitions at another gateway
- [seam-02](bug-seam-02-unrelated-purge-refuses-a-resume.md): A purge of another table kept a subscriber from resuming across a replacement
- [ci-05](bug-ci-05-stamp-is-awaited-on-a-clock-that-stands.md): A test's transaction waited 50 s for its stamp
- [kin-01](bug-kin-01-delete-batch-rounds-its-key.md): A batch of deletes rounds its values to their columns (as meant)
- [kin-02](bug-kin-02-fraction-of-a-year-expires-early.md): A retention with a fraction of a year ended early
- [tally-02](bug-tally-02-purge-after-truncate-misses-the-copy.md): A purge after `TRUNCATE` did not reach `before-outage`
- [K12](bug-K12-debeziums-defaults.md): Debezium's own defaults lose changes that no event shows
- [wires-01](bug-wires-01-blocking-snapshot-stops-the-source.md): A blocking snapshot stopped its source, and takes rows back
- [wires-02](bug-wires-02-unfinished-snapshot-deletes-the-rest.md): A snapshot that was cut short deleted the rows that it had not reached
- [wires-03](bug-wires-03-snapshot-at-the-same-position.md): A snapshot at the position of the last one deleted nothing
- [wires-04](bug-wires-04-snapshot-of-one-row.md): A snapshot of one row deleted nothing
- [wires-05](bug-wires-05-snapshot-deletes-another-sources-rows.md): A first snapshot deleted another source's rows
- [wires-06](bug-wires-06-upgraded-load-skips-rows.md): A load that an earlier release began skipped rows
- [wires-07](bug-wires-07-altered-limit-loses-windows.md): A sink lost the windows that had expired when a limit was altered
- [wires-08](bug-wires-08-half-expired-window-stays.md): A half-expired window stayed in a sink as if it were final
- [wires-09](bug-wires-09-unpublished-table-stops-the-source.md): A table that was mended and unpublished at once stopped its source
- [wires-10](bug-wires-10-unparsed-default-stays-null.md): A column that was added with an array for its default stayed null
- [brim-01](bug-brim-01-copy-keeps-a-purged-value.md): `before-outage` kept a purged value whose key was still in use
- [brim-02](bug-brim-02-purge-before-an-alter-misses-the-copy.md): A purge just before a table's end never reached `before-outage`
- [keeper-secret-in-place-of-a-name](bug-keeper-secret-in-place-of-a-name.md): DROP TOKEN IF EXISTS of a whole token revoked nothing
- [ops-05](bug-ops-05-upgrade-stops-some-definitions.md): An upgrade stopped some definitions, and the changelog had no step
- [ops-06](bug-ops-06-old-key-ignores-its-name.md): A key from an earlier release does not know its name
- [seam-01](bug-seam-01-upgrade-stops-paused-sinks-of-sessions.md): An upgrade stopped paused keyed sinks of sessions
- [kin-03](bug-kin-03-local-setting-ends-early.md): A script's SET LOCAL ended at its first SELECT after a write
- [kin-04](bug-kin-04-names-of-constraints.md): A constraint's generated name can differ from PostgreSQL's
- [kin-05](bug-kin-05-whole-row-lacks-a-new-column.md): A whole row in a definition lacks a column that was added later
- [kin-06](bug-kin-06-five-small-differences.md): Five small outcomes differ from PostgreSQL's
- [kin-07](bug-kin-07-rerun-changes-an-earlier-insert.md): Running a transaction again changes what an earlier INSERT ... SELECT wrote
- [K59](bug-K59-poison-outside-views.md): A row that kills a worker does so at every restart
- [brim-03](bug-brim-03-replay-overruns-another-process.md): A replay overran the memory of a second process
- [brim-04](bug-brim-04-full-disk-costs-the-checkpoint.md): A full disk cost the only checkpoint
- [brim-05](bug-brim-05-scan-on-a-full-disk.md): A scan on a full disk kept every page that it read
- [follow-19](bug-follow-19-new-column-fills-memory.md): A new column copied the table into memory
- [operator-04](bug-operator-04-shorter-retention-fills-memory.md): A shorter retention copied the table into memory
- [stress-07](bug-stress-07-purge-in-place-ends-the-server.md): A purge in place ended the server at every start
- [stress-08](bug-stress-08-index-fills-memory.md): An index without room stayed in memory
- [stress-10](bug-stress-10-query-overruns-memory.md): A query that could not spill overran the budget
- [ci-06](bug-ci-06-rebuild-crawls-on-a-full-disk.md): After a purge on a full disk, views did not answer until room was freed
- [ci-07](bug-ci-07-large-definition-in-doubt.md): A definition of two megabytes was once in doubt (open)
- [last-01](bug-last-01-slow-boot-leaves-no-record.md): After a boot with a slow clock, a restart believed a leap
- [last-02](bug-last-02-now-moves-at-an-early-commit.md): `now()` moves at a script's early commit
- [last-03](bug-last-03-witnesses-skip-the-wait.md): Witnesses whose clocks were ahead before a reboot did not wait for them to be set
- [last-04](bug-last-04-short-leap-at-a-boot.md): A leap of under ten minutes at a boot was believed at once
- [audit-01](bug-audit-01-repeatable-read-loses-an-expired-row.md): A repeatable read lost a row that came just before its snapshot
- [audit-02](bug-audit-02-commit-on-a-row-of-a-lagging-view.md): A serializable transaction committed on an expired row that a view still showed
- [pipes-01](bug-pipes-01-local-times-are-compared-in-utc.md): A Java program outside UTC compared its local times in UTC
- [pipes-02](bug-pipes-02-updated-key-leaves-the-old-row.md): An update of a key that only this table has left the old row
- [pipes-03](bug-pipes-03-source-ignores-a-default.md): A PostgreSQL source ignored the default of a column that it does not fill
- [pipes-04](bug-pipes-04-grown-file-undoes-later-files.md): A file that had grown undid the later files of its folder
- [pipes-05](bug-pipes-05-parameter-drops-its-offset.md): A live query dropped the offset of a parameter
- [pipes-06](bug-pipes-06-live-query-loses-a-namesake.md): The libraries' live queries lost one of two columns of one name
- [pipes-07](bug-pipes-07-period-is-stored-as-its-count.md): A period of pandas was stored as its count since 1970
- [pipes-08](bug-pipes-08-two-sinks-share-a-table.md): Two sinks wrote one table in turns
- [ci-08](bug-ci-08-endless-view-queued-too-much.md): An endless view once had 18 MiB queued
- [pipes-09](bug-pipes-09-column-is-replaced-with-another.md): A column that was replaced with another kept its old values
- [probe-01](bug-probe-01-retention-fails-a-second-run.md): A second run failed because a table that it read had a retention
- [K2](bug-K2-clock-that-gains.md): A clock that gains little by little expires rows early
- [disk-01](bug-disk-01-unmeasured-during-a-rebuild.md): A rebuild took a process over its budget while its old state was being freed
- [feeds-01](bug-feeds-01-half-written-line-is-loaded.md): `load` stored the half-written last line of a file
- [verge-01](bug-verge-01-grown-file-undoes-one-that-has-left.md): A file that had grown undid a later one that had left its folder
- [warden-01](bug-warden-01-full-disk-repeats-rows-of-a-window.md): On a full disk, a scan of `lag` counted rows twice
- [warden-02](bug-warden-02-resize-after-a-power-cut.md): `cluster resize` waited for ever after a power cut
- [relay-01](bug-relay-01-debezium-misses-a-renamed-column.md): A column whose name had gone to another kept its old values
- [relay-02](bug-relay-02-snapshot-merges-rows.md): Two rows of a snapshot became one
- [relay-03](bug-relay-03-debezium-misses-a-shorter-varchar.md): A column that was given a shorter type kept its long values
- [relay-04](bug-relay-04-two-kafka-sinks-share-a-topic.md): Two sinks wrote one topic in turns
- [relay-05](bug-relay-05-live-parameter-reparses-json-strings.md): A live query took the strings in a list of JSON for other values
- [feeds-02](bug-feeds-02-json-strings-are-parsed-again.md): A string in `jsonb` became another value on its way from a sink to a source
- [ci-09](bug-ci-09-etcd-starves-the-stores-tests.md): Tests of the stores took a store for dead while etcd members started beside them
- [ci-10](bug-ci-10-late-write-restores-a-wiped-blob.md): A late write put back a blob that a test had wiped from every store
- [ci-11](bug-ci-11-rebuild-waits-for-room-that-dead-checkpoints-hold.md): A rebuild waited for ever for the room that its own dead checkpoints held
- [ci-12](bug-ci-12-witness-misses-a-trim.md): A witness that had missed a trim did not catch up until the next tick
- [crux-01](bug-crux-01-repeatable-read-commits-two-answers.md): A repeatable read committed two states of one table
- [crux-05](bug-crux-05-rollback-is-refused-at-a-roles-limit.md): ROLLBACK TO was refused at a role's memory limit
- [crux-06](bug-crux-06-savepoints-refuse-what-should-commit.md): Transactions with savepoints were refused needlessly
- [ledger-11](bug-ledger-11-write-reads-a-retired-table.md): A write read a table that a swap had retired
- [ledger-12](bug-ledger-12-read-sees-half-a-migration.md): A query saw a migration's rows through the former columns
- [ledger-13](bug-ledger-13-overtaken-query-is-called-cancelled.md): Shards called a query cancelled that a TRUNCATE had overtaken (open)
- [quill-01](bug-quill-01-harmless-migration-stops-debezium.md): A migration that changed no stored value stopped a Debezium source
- [quill-02](bug-quill-02-sinks-text-is-no-longer-parsed.md): A sink's text was no longer parsed by a source that stores it as `jsonb`
- [quill-03](bug-quill-03-overtaken-statement-overflows-the-stack.md): A statement that was overtaken many times killed the server
- [quill-04](bug-quill-04-prepared-set-passes-a-roles-limit.md): Prepared SET statements passed a role's memory limit
- [quill-05](bug-quill-05-grown-file-is-refused-needlessly.md): `load` asks about a grown file that would undo nothing
- [session-01](bug-session-01-cursor-outlives-its-grant.md): A cursor went on giving rows after REVOKE
- [session-02](bug-session-02-view-created-again-is-called-missing.md): A query failed if its view was dropped and created again in one transaction
- [warden-03](bug-warden-03-dead-rows-keep-a-disk-full.md): Rows that had expired kept a disk full, and input stopped (fixed in part)
- [sable-01](bug-sable-01-first-event-hides-a-migration.md): A Debezium source missed a migration that preceded the first event that it read
- [sable-02](bug-sable-02-jdbc-cannot-roll-back-at-a-roles-limit.md): JDBC could not roll back at a role's memory limit
- [sable-03](bug-sable-03-column-is-renamed-to-a-stored-name.md): A column that took its stored name by a renaming was null in older rows
- [sable-04](bug-sable-04-cancelled-insert-runs-again.md): A cancelled `INSERT` ran again and committed
- [sable-05](bug-sable-05-insert-beside-truncate-is-told-dropped.md): An `INSERT` beside a `TRUNCATE` is told that its table was dropped
