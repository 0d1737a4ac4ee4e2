# Where the manual promises less

**Problem.** A caveat can hide a bug. A reading of the documents of d3a58c7e found 40 places where they promise less than the brief (W1 to W41, with no W12), and 20 where they contradict each other (C1 to C20).
A reviewer (a model) that wrote none of the fixes read each again at 7a7f7ac3, against the manual, the README's known issues and [the bugs' entries](bugs/README.md). Nothing was run, so "gone" means that
the caveat has left the manual and an entry records a fix. The other verdicts are *open* (a bug), *feature* (a missing one), *speed* (work on speed) and *unavoidable*. They are model-labelled.

## The caveats of d3a58c7e

| id | the caveat | today |
| --- | --- | --- |
| W1 | Latency is not guaranteed, and several loads pass a second. | **Speed:** K69, K70, K71. |
| W2 | Purges, `TRUNCATE`, retentions, snapshots, reshards and upgrades compute views again. | **Speed:** K66, K67. A table that lacks refused rows can no longer lose its source ([K15](bugs/bug-K15-dropped-source-hides-refused-rows.md)). **Unavoidable** when no checkpoint is left. |
| W3 | The memory promise has six gaps, and slow views delay others. | **Gone:** long definitions ([found-736](bugs/bug-found-736-plain-views-are-not-limited.md)), sparse batches ([memory-02](bugs/bug-memory-02-one-sparse-batch.md)), stalled uploads ([found-492](bugs/bug-found-492-stalled-upload-keeps-out-large-batches.md)), long loads ([found-752](bugs/bug-found-752-long-load-beside-a-large-view.md), whose replay was not measured again) and slow patterns ([found-747](bugs/bug-found-747-wide-ranges-in-any-case-compile-slowly.md), which has no test). **Open:** [found-580](bugs/bug-found-580-errors-of-hundreds-of-views.md), [K43](bugs/bug-K43-start-after-an-outage.md), [found-382](bugs/bug-found-382-two-slow-views-delay-a-restart.md), [K73](bugs/bug-K73-slow-views-hold-back-input.md). Budgets under 256 MiB ([found-672](bugs/bug-found-672-budgets-below-256-mib.md)) left the list only by [a weaker promise](#new-caveats). |
| W4 | A view's history begins again whenever it is built again. | **Gone** for a small view's subscribers, after one replacement, `TRUNCATE` or retention. The rest is **open:** [K77](bugs/bug-K77-history-of-a-replaced-view.md). **Unavoidable** after a purge, whose difference would show the rows, and after a restore, which may lack what was seen. |
| W5 | Producers are limited in number, and forgotten after a week. | **Unavoidable:** finite room must refuse a new producer or forget an old one ([K78](bugs/bug-K78-longer-lateness-and-full-rooms.md)). Receipts on disk, a **feature**, would raise the limit. |
| W6 | A longer `lateness` is reached only as time passes. | **Unavoidable:** those times were declared sealed ([K78](bugs/bug-K78-longer-lateness-and-full-rooms.md)). |
| W7 | `max_staleness` allows old reads, even with a revoked token. | **Gone** for the token ([K34](bugs/bug-K34-revoked-token-reads-stale-views.md)). The age is the reader's own choice. |
| W8 | `*` omits suspended views in silence, `as_of` shows expired rows, and live queries declare seldom and merge times. | **Gone:** the first two ([K20](bugs/bug-K20-all-views-leaves-some-out.md), [known-04](bugs/bug-known-04-as-of-between-two-ticks.md)). Declaring once a second is **speed**, and each time of a long outage a **feature**. |
| W9 | Wrong clocks expire rows, and lost or rolled-back disks lose them. | **Gone:** a restart without a reboot ([K1](bugs/bug-K1-start-with-a-wrong-clock.md)), two clocks that are stepped ([K3](bugs/bug-K3-two-wrong-clocks.md)), and a disk swapped under a node ([K5](bugs/bug-K5-disk-replaced-under-a-node.md)). K1 to K4 stay **open**, and what is left of them is **unavoidable:** a clock that is ahead at boot reads as an outage, and a row on two disks goes with both. Continuous backup (K6) is a **feature**. |
| W10 | Some faults need an operator. | **Gone:** shadow views ([K68](bugs/bug-K68-dead-gateway-leaves-shadow-views.md)), and most waits for an absent witness ([K57](bugs/bug-K57-restart-beside-a-dead-witness.md)). **Open:** [K58](bugs/bug-K58-etcd-member-needs-a-restart.md) and the rest of K57. Restarting dead nodes is a **feature**, left to a service manager. |
| W11 | Kills from outside can suspend a sound view for a while. | **Unavoidable** as long as fatal views are suspended, since a kill for memory looks the same ([promises-04](bugs/bug-promises-04-kills-suspend-a-view.md)). It is listed under K59. |
| W13 | A lone or costly view gets no backpressure, and may be suspended. | **Unavoidable** for one view, for which promise 6 forbids input to wait. **Open** for root shards and costly views: K72. |
| W14 | Transactions count rows that keep expiring, and cannot renew them. | **Gone:** [K19](bugs/bug-K19-stream-of-expiries-is-counted.md), [K81](bugs/bug-K81-renewing-rows-that-keep-expiring.md). |
| W15 | An upgrade needs a full stop. | **Open:** [K79](bugs/bug-K79-upgrade-suspends-sound-definitions.md). It now holds for 0.3.0 too. |
| W16 | Debezium loses changes under its defaults, takes rows back, and stops unseen. | **Gone:** readers hear of a stop or of records set aside ([K14](bugs/bug-K14-stopped-source-passes-for-fresh.md), [K8](bugs/bug-K8-views-omit-records-set-aside.md)), and most repeats are skipped ([K13](bugs/bug-K13-repeated-events.md)). **Open:** K13 beyond 200,000 rows, and K14 for keyed sinks. **Unavoidable:** losses that no event shows ([K12](bugs/bug-K12-debeziums-defaults.md)). Whole transactions are a **feature**. |
| W17 | A replicated table may answer without refused rows, keeps old names, and sorts by bytes. | **Gone:** the refused rows, unless `set_aside` is asked for ([K15](bugs/bug-K15-dropped-source-hides-refused-rows.md)). The rest is **open** as [K16](bugs/bug-K16-replicated-text-sorts-by-bytes.md). Collations and more types are **features**. |
| W18 | Purged values and conditions stay in files. | **Gone** from running nodes and `before-outage` ([K31](bugs/bug-K31-purged-rows-stay-in-files.md), [known-09](bugs/bug-known-09-a-purge-keeps-its-condition.md)). **Open** for earlier backups and sinks' expired windows, and **unavoidable**, since the engine no longer owns those. |
| W19 | While a zone is down, a restart stops input or the cluster. | **Gone** for most restarts of a witness. **Open:** K57, [K83](bugs/bug-K83-replica-and-its-twins-zone.md). **Unavoidable** for input, which needs two of three. Distant zones and a check in the chart are **features**. |
| W20 | `complete` is in commit time, and leaves out expired and purged rows. | **Unavoidable:** an event time cannot be final while rows for it are still taken. Retention and purges are the user's own statements. |
| W21 | Exactly once needs a producer, transactions cannot be resent, and `serve` has one copy. | **Unavoidable:** a resend without a name looks like new input, concurrent batches have no order, and one disk is one copy. A script over HTTP can now be named, by `?once=`. The like for the PostgreSQL protocol is a **feature**. |
| W22 | Rows within 5 s of the limit go either way, waiting rows turn late, and expired ones are dropped. | **Gone:** the silence about expired rows ([user-04](bugs/bug-user-04-old-rows-dropped-in-silence.md)). The rest is **unavoidable:** rows are checked before they are stamped, and `sealed` cannot wait for a sender. |
| W23 | Many queries cost more than their changes. | **Speed:** K75. |
| W24 | Compaction can fall behind, and a load then gets only 429. | **Gone:** the minutes of 429 ([stress-04](bugs/bug-stress-04-load-outruns-compaction.md)), though the large run that showed K42 was not repeated. One compactor and long common prefixes are **speed** (K84). **Unavoidable:** rows that nothing expires, or that an archive needs, take room. |
| W25 | One partition, group or recursion runs on one worker. | **Speed:** K69, K75. |
| W26 | Only differential dataflow's trace and timely's channels are used. | Unchanged. It is a choice of design, and changes no answer. |
| W27 | Rows that the answer does not need can raise errors. | **Gone** for `LIMIT`, subqueries and as-of joins ([known-03](bugs/bug-known-03-excluded-row-breaks-a-view.md), [K23](bugs/bug-K23-bound-of-a-period-overflows.md)). **Open** for keys and windows' arguments: [K22](bugs/bug-K22-errors-of-excluded-rows.md). |
| W28 | Beside a dead witness, a slow clock holds time back. A bucket refuses a wrong clock. | **Gone** for a running witness ([found-351](bugs/bug-found-351-dead-witness-and-a-stopped-clock.md)). **Open** for one that boots slow: [K55](bugs/bug-K55-slow-clock-beside-a-dead-witness.md). The bucket's rule is **unavoidable**, since it is the bucket's. |
| W29 | `load` knows a file by its first 20,000 rows. | **Gone:** it goes by all the values ([known-06](bugs/bug-known-06-grown-or-edited-file.md), [found-474](bugs/bug-found-474-parquet-batch-of-over-two-gibibytes.md)). **Open:** [K18](bugs/bug-K18-overlapping-exports.md), and the limit on files (K64), which fell from 60,000 to about 50,000 for each GiB. **Unavoidable:** only the user knows whether equal rows are new. |
| W30 | `READ COMMITTED` is the default, contended transactions queue, and `INSERT` overwrites. | The default is PostgreSQL's too. Queueing is **speed**, and an `INSERT` that fails on its key a **feature**. **Open:** [found-671](bugs/bug-found-671-unrelated-definitions-fail-an-alteration.md). |
| W31 | Two roles' stopped live queries keep out everyone's, and failed starts drop them. | **Gone:** only that role is kept out ([K37](bugs/bug-K37-slow-readers-starve-ordered-reads.md)). Checkpoints that do not wait are a **feature**. Dropping is **unavoidable** while a query can kill every start. |
| W32 | `insert_frame` gets 413, producers wait 5 s, long numbers are strings, and dbt misses options. | **Gone:** [found-471](bugs/bug-found-471-frames-too-large.md), and dbt ([K26](bugs/bug-K26-purge-changes-final-windows.md)) and an archive's retention. A second run of an archive's model in fact failed, since its tables were in the way of the trial. The wait is **speed**. The strings are **unavoidable**, since JavaScript's numbers would round. |
| W33 | Kafka can lose records, and its sinks merge times, need memory and can fail. | **Gone:** the silence about lost records ([K8](bugs/bug-K8-views-omit-records-set-aside.md)). **Open:** [K7](bugs/bug-K7-restored-broker-hides-records.md) and [K82](bugs/bug-K82-markers-look-like-lost-deletes.md), both **unavoidable** once Kafka has removed the evidence. A longer history, and keyed sinks that spill, are **features**. |
| W34 | A large purge waits for new views, needs room for both, and is cancelled if its client leaves. | **Gone:** the need for room ([stress-09](bugs/bug-stress-09-purge-doubles-the-views.md), [operator-03](bugs/bug-operator-03-purge-without-room.md)), at the price of a pause, and the growing pauses ([found-673](bugs/bug-found-673-repeated-purges-replay-ever-more.md)). The wait is **speed** (K67). A purge that outlives its client is a **feature**. |
| W35 | The packaging never ran under Docker, Kubernetes, systemd or Grafana. | **Open:** K83 has the chart, and the rest has no id. The test machines have none of those. |
| W36 | A table's Parquet files may lack changes and rows, and mix times. | **Feature:** an export as of one time. It is [wider now](#new-caveats). |
| W37 | Reshards need two pools, and restarts can wait for ever. | **Open:** [K60](bugs/bug-K60-worker-without-spare-cores.md), [K61](bugs/bug-K61-restart-waits-for-new-views.md), [found-313](bugs/bug-found-313-slow-view-delays-the-restart-of-a-large-replica.md). Moving state between shards is a **feature**, and reading key tables at a start is **speed**. |
| W38 | Roles can harm each other, a restore revives tokens, and nothing is encrypted. | **Gone:** tokens ([K32](bugs/bug-K32-restore-brings-back-revoked-tokens.md)), [found-751](bugs/bug-found-751-lookup-refused-as-a-retention-changes.md), [found-492](bugs/bug-found-492-stalled-upload-keeps-out-large-batches.md), [found-748](bugs/bug-found-748-slow-batches-of-changing-sizes.md), and reading through one's own view ([known-07](bugs/bug-known-07-a-view-outlives-its-owners-grant.md)). **Open:** K32 for grants, and [K35](bugs/bug-K35-one-token-harms-others.md), K36 and K39, which need **features:** quotas and encryption. |
| W39 | The audit log has one copy, is short, and can lose its last records. | **Gone:** answered requests are synced first ([K11](bugs/bug-K11-audit-after-the-answer.md)), and each role has its files ([K40](bugs/bug-K40-roles-share-audit-files.md)). Its one copy is **open** (K11). Replicating it and recording reads are **features**. |
| W40 | Key tables cannot leave memory, and stay runs until a restart. | **Speed:** K84. One that does not fit becomes runs, which spill. |
| W41 | Input that earlier releases took is refused. | **Unavoidable:** taking it means guessing. The changelog gives each step, and 0.4.0 refuses more. |

## New caveats

These promises are weaker than at d3a58c7e. Most are what a fix cost.

| page | what is weaker | verdict |
| --- | --- | --- |
| contract, 7 | A budget under 256 MiB "counts as 256 MiB". That was a listed gap in the promise. | **Gone** in 0.5.0, which refuses such a budget ([found-672](bugs/bug-found-672-budgets-below-256-mib.md)). |
| contract, 4 | A timely row is applied "with its batch, however late the other rows are". It used to be applied "whatever else is in its batch". | **Weaker.** The engine is unchanged: one malformed row has its batch refused, unless the sender gives `?on_error=skip`. This was first recorded only as the end of contradiction C6. |
| contract, 7 | The program's own file can take a small process over the tenth. | **Open**, with no id of its own. |
| contract, 7; security | A full process refuses new connections and long statements, and the shares of memory shrink. | **Unavoidable:** the shares added up to more than the budget ([stress-02](bugs/bug-stress-02-accounts-add-up.md)). |
| contract, size limits | Definitions have a limit that follows the workers. Near it, reads wait for a replacement or a `PURGE`. A restart with more workers is not checked. | The limit is **unavoidable** ([stress-03](bugs/bug-stress-03-view-limit-ignores-workers.md)). The restart is **open**, with no id of its own. |
| contract, reading | A restored engine never resumes after a bare time, and a live query or a signed token may not. | **Unavoidable:** a time does not say which engine declared it ([operator-01](bugs/bug-operator-01-resuming-across-a-restore.md)). Positions do. |
| runbook, purging | A plain `PURGE` or a shorter retention stops all views if room is short. | **Speed** (K67). The contract still promises that other views go on: see C2. |
| writes | Reads wait for a replacement if others rebuild what it reads three times. | **Speed.** It replaces starting over for ever ([operator-06](bugs/bug-operator-06-purge-starts-over-for-ever.md)). |
| writes | A view cannot lose a column that another passes on by `*`. | **Unavoidable**, as in PostgreSQL: its reader would change ([user-02](bugs/bug-user-02-new-column-of-a-view-changes-its-readers.md)). |
| writes | `40001` also comes from expiry or `now()` under `REPEATABLE READ`, from a count of expiring rows between `BEGIN` and `COMMIT`, and from a `now()` that was fixed in an outage. | Each replaces a wrong answer. The last two are **unavoidable**. The first is **open** ([K81](bugs/bug-K81-renewing-rows-that-keep-expiring.md)), and needs tables with history, a **feature**. |
| writes | A locking or serializable read may compute a view again, and is refused beyond 300 operators. | **Speed.** |
| security | A revocation takes 5 s beside a silent gateway, and a gateway that is cut off serves created tokens for only 5 s. | **Unavoidable:** it cannot learn of a revocation ([K34](bugs/bug-K34-revoked-token-reads-stale-views.md)). |
| security | A restore revokes every token, a role sees errors without values, and other local users are kept out. | **Unavoidable:** each closes a leak ([K32](bugs/bug-K32-restore-brings-back-revoked-tokens.md), [K38](bugs/bug-K38-errors-quote-hidden-rows.md), [K33](bugs/bug-K33-any-local-user-can-do-anything.md)). |
| the log | After a full disk, a table's Parquet files may lack replaced rows for a while, where they showed the old ones. | **Feature**, as W36. Queries are not affected. |
| sizing | A full disk may cost a worker its checkpoints, and a restart then computes every view. | **Unavoidable** without room for a second checkpoint. |
| Kafka | A snapshot of Debezium's deletes the rows that it lacks, whoever wrote them, and may do so too early. | **Open** without the guide's notifications: [links-04](bugs/bug-links-04-second-snapshot-deletes-live-rows.md). |
| writes | A second run gets `40001` if it would write other values from a table that it only read. | It replaces a wrong value ([kin-07](bugs/bug-kin-07-rerun-changes-an-earlier-insert.md)). Unrelated rows cause it too, which is **open** (probe-01). |
| PostgreSQL | Printed times are in UTC whatever JDBC's zone. A replicated table has no defaults for unpublished columns. | Both were so before, in silence. **Open:** K26 and pipes-03. |
| Kafka | More migrations are listed that no event shows. | **Open:** wires-10 and pipes-09. |
| time | A machine that has just booted waits 20 s for its clock. | It narrows K1, which is **open**. |
| upgrading | The new program exits at some unfinished purges. | **Unavoidable** without the old release's functions ([tools-01](bugs/bug-tools-01-upgrade-purges-rows-that-were-kept.md)). |

These limits were there before, and the manual now admits them.

| page | the caveat | verdict |
| --- | --- | --- |
| contract, batches | `already_applied` does not vouch for the content. | **Unavoidable** with receipts of bounded size. |
| contract, batches | An unanswered attempt may be applied after its resend was refused. | **Unavoidable**, since it may still be on its way. A mark settles it ([clients-14](bugs/bug-clients-14-refusal-was-not-final.md)). |
| security | A restore keeps revoked grants, and an earlier release's backup keeps tokens. | **Open:** [K32](bugs/bug-K32-restore-brings-back-revoked-tokens.md). |
| Kafka | Some migrations show in no event, and rows go back after a blocking snapshot. | **Open:** [follow-22](bugs/bug-follow-22-migrations-behind-debezium.md), which is **unavoidable** behind Debezium, and [wires-01](bugs/bug-wires-01-blocking-snapshot-stops-the-source.md). |
| PostgreSQL | A sink that stands still for longer than the retention and an hour lacks windows, and stops. | **Gone:** [K9](bugs/bug-K9-absent-sink-misses-windows.md). The limit is now the room on the disks. Some limit is **unavoidable**, or the log would fill its disks. |

## The contradictions

Five remain. Each would go only by a change to the engine, or by a weaker promise.

| id | subject | today |
| --- | --- | --- |
| C1 | `PURGE` stops every view. | Gone from the runbook. |
| C2 | When a `PURGE` stops other views | **It remains** (K67). Lagging workers no longer cause it, but short room does, which the contract does not allow. `IN PLACE` can still hold input. The changelog's double entry was deleted in this review. |
| C3 | Upgrades while serving | Gone from the README. **It remains** that 0.1.0's changelog promised them (K79). |
| C4 | What cannot leave memory | Gone: the contract and the page on sizing name key tables. |
| C5 | The gaps in the memory promise | Gone: the contract names the start after an outage. It omits the new gap, a restart with more workers. |
| C6 | A timely row beside a malformed one | Gone: the row is applied "with its batch". |
| C7 | Strings are read as in PostgreSQL. | Gone: the exception is stated. |
| C8 | A failing connector loses nothing. | Gone: the runbook now promises only that it says what it missed. |
| C9 | How long a file is remembered | Gone: a truncation ends that. |
| C10 | A purge's condition stays. | Gone, by [known-09](bugs/bug-known-09-a-purge-keeps-its-condition.md). |
| C11 | `complete` comes ten times a second. | **It remains**, with no id but K86. Ticks back off by 150 ms under load, and are 500 ms apart by default in a large cluster. |
| C12 | An error harms no other view. | **It remains** ([K74](bugs/bug-K74-flood-of-errors-suspends-a-bystander.md)), though the patterns are fixed ([found-760](bugs/bug-found-760-a-query-suspends-a-view-of-costly-patterns.md)). |
| C13 | Floods suspend no costly view. | **It remains** between 0.3.0's changelog and the contract (K72). |
| C14 | A power cut and a lost disk | Gone: the table says that all three witnesses must be back. |
| C15 | What `*` means | Gone, by [K20](bugs/bug-K20-all-views-leaves-some-out.md). |
| C16 | A mark uses up its sequence. | Gone: the exception is stated. |
| C17 | Compaction that is behind | Gone: both pages name input and backups. |
| C18 | `load` after a renaming | Mended in this review: 0.2.0's changelog no longer links to known issues that are gone. |
| C19 | A gateway's disk holds nothing. | Mended in this review, in the table of roles. |
| C20 | Whom `--memory` applies to | Gone: the flag's help names sequencers. |

C6, C8 and C14 went by narrowing the stronger sentence, and not by a change to the engine.
