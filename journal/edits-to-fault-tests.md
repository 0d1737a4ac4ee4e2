# The edits to existing fault tests, checked

A fault test that fails may be replaced only if it was itself wrong, and only by one that is as strict. Someone who had written none of them read every line that was removed or changed between a913bc48 and 362a355c in
`testing/faults`, `testing/program/cluster`, `testing/program/faults.rs`, `testing/simulation`, `testing/crates/quorum` and `testing/mutants`. No seed, rate, duration or limit of a check was changed, and no test or mutant was deleted.

| edit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| After a restore, a batch that the backup lacks may be answered as a duplicate if the test sent it more than once (`load.rs`). | Yes. Its client hangs up after 300 ms and resends, and the first request may have been applied. | Yes. The stamp must still be later than every one from before the restore, so a receipt that had survived would show. The old test let a duplicate have only its old stamp. |
| The truncation across a crash takes `manifests` in place of the partitioned `fleet.legs` (`postgres/sources.rs`). | No, the system changed. Since [found-71](bugs/bug-found-71-truncation-hides-a-rewrite.md) that table needs a snapshot, which the test forbade. That is a recorded cost, and the rows must be the same. | It was not. `fleet.legs` was truncated later, but with no crash and without the writes around it. The old transaction and the crash are now back at that place, and the test passes. |
| A test waits for a free range of ports (`rig.rs`). | Yes. It failed when more tests ran than there are ranges. | Yes. The wait comes before anything is started. |
| The quorum's test servers sync off their runtime's thread (`support.rs`). | Yes. A slow sync held up heartbeats, which it cannot do in a node. | Yes. |
| `intruders` has more attacks and more objects. | No. | Yes. Every old attack remains, and the new ones count against the same limit on growth. |
| Five faults are new. | No. | Yes. They have no weight, so each seed deals what it did. |
| Three in four of the simulation's numbered batches have a fingerprint, a failed witness is a panic, and `--hosts` is new. | No. | Yes. Without `--hosts` these edits draw no further random number, and the checks are untouched. |
| Seven mutants have moved with the code that they change. | No. | Yes. Each plants the same bug. |
| `retractions-overtake-a-backfill` has two hunks, and `time-is-complete-on-one-witness` is written for the new count of witnesses. | No. | Yes. Each plants the same bug in all the code that now guards against it. |
| `retraction-of-a-winner-is-pruned` plants another bug, since retractions are no longer pruned at all. | No. | It was not, since any test of the oracle could catch it. It again names the tests of expiry, which do. |

Six of the ten changed mutants were run, and each was caught: the last three above, `forgotten-writes-are-trusted`, `overtaken-source-commits` and `own-clock-is-trusted`. The other four were only read.

## After 362a355c

Someone who had written none of them read every edit to an existing test between 362a355c and c6e07695, in all the suites. None had to be made stricter again.

| edit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| Two tests of slow readers read 8 KiB a second instead of nothing (`many_clients.rs`). | Yes. The server rightly closes a connection that reads nothing for 30 s, and a loaded machine took longer to fill the room. | Yes. Each answer has megabytes, so the readers hold their memory as before, and for longer. No bound has changed. |
| `a_batch_whose_empty_cells_would_not_fit_the_memory_is_refused` and `input_beyond_the_budget_is_deferred_until_there_is_room` start a process of their own. | Yes. In the tests' process the first one's budget counted other tests' memory, and the second one's buffer now follows the memory. | Yes. The budget, the buffer, the bodies and the statuses are the same. The refused body has under 1 MB, so only its empty cells can make it too large. |
| `a_stream_of_new_views_leaves_time_for_a_resize` is replaced by two tests (`takeover_tests.rs`). | Yes. It required a replica to say that it had caught up while it lacked ten views, which breaks promise 8. | Yes. The same replica must now fail the check for 120 s and not 40, and another test requires that cheap views hold up nothing. That a resize ends amid costly ones is no longer required, which is [a recorded cost](bugs/bug-found-349-caught-up-amid-new-views.md). |
| `workers_are_doubled_and_halved_and_every_node_restarted_under_load` counts starts from the tables for each worker. | No, the system changed. Both replicas of a shard may now begin from the tables. | Yes. Each shard must be seen to begin, no worker may do so twice, and no resize or restart may add a start. |
| One statement of `a_short_text_does_not_swell_beyond_its_roles_memory` runs with a limit of 256 MB, not 16 MB. | No, the system changed. The budget of work now follows that limit. | Yes. The case is there for the limit on literals, which must still refuse it with the same code. |
| `hostile-tokens` has more attacks and one more column. | No. | Yes. Every old attack remains, as does the limit on growth. |
| A lookup of the rig fails if an engine has failed or hangs. | Yes. It waited for ever. | Yes. |
| The mutant `standby-ignores-overlooked-segments` names a unit test instead of the simulation. | Yes. The simulation [did not catch it](bugs/bug-found-372-no-test-of-an-unheard-writer.md). | Yes. It plants the same bug. |
| The tests of live queries' lags, of the memory's shares and of checkpoints pass new arguments. Those of pruning and of a stuck replica have moved. | No. | Yes. Their inputs mean what they did, and their assertions are the same. |

## The checks of two mutants

Someone who had not written it read dfa7be14, the fix of [found-430](bugs/bug-found-430-two-mutants-of-the-stores-were-missed.md). **Each check is as strict as before, and no existing fault test is weaker.**
Both mutants plant what they did, and both must still be caught by the same run of the simulation.

| edit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The run for `store-is-not-repaired` lasts 180 s instead of 30 s. | Yes. It ended before the mutant could lose anything. | Yes. The seed and the fault are the same, so the old run is the beginning of the new one. Without the mutant it passes, here at 3,000 rows a second. The run with the mutant was not repeated. |
| The run for `store-trusts-its-disk` deals `forgetful-stores` instead of `forgetful-majority`. | Yes. Since a restarted witness waits for both the others, that fault no longer reaches the mutant. | Yes. The new run was repeated: it fails with the mutant, since sequencers are told that a segment is missing and exit, and passes without it. |
| `forgetful-stores` is new. | No. | Yes. It has no weight, so each seed deals what it did. It excuses no further exit, and `forgetful-majority` is unchanged. |

A run of the fault suite that does not ask for `forgetful-stores` is unlikely to notice `store-trusts-its-disk`, and the full campaign does not ask for it. That was so before this edit too.

## The auditor's cancel request

A client of the history checker could hang by its own fault ([found-590](bugs/bug-found-590-a-lost-cancel-hangs-the-checker.md)). Each of two edits was checked by someone who had not written it, with a proxy that counted, held or dropped cancel requests.
The first edit repeated a request that had timed out, and **was less strict**, so it was replaced. The second lets the one request wait, and is as strict as the old test.

| case | the old test | the first edit | the second edit |
| --- | --- | --- | --- |
| There is no fault. | It ends, after one request. | It ends, after two requests. | It ends, after one request. |
| The server accepts no connection for 8 s. | It hangs, wrongly. | It ends. | It ends. |
| The first request is ignored. | It hangs. | It hangs. | It hangs. |
| The first request is held for 7 s and ignored. | It hangs. | It ends, wrongly. | It hangs. |

## From c6e07695 to 54381183

Someone who had written none of them read the other edits to existing tests in that range, commit by commit, and ran none. The last row is of earlier commits, whose tests were themselves newer than 362a355c.
**No seed, rate, duration or limit of the fault suite or the history checker was changed**, apart from the edits above. Two tests lost cases with the fixes that were undone, and each of those bugs has a script that is expected to fail.

| edit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `a_batch_that_is_framed_in_an_unusual_way_is_read_whole_or_refused` gained two frames of LZ4 with an undeclared record after an empty block. | No. | Yes. It only added cases. |
| The same test then lost the frame whose empty block is compressed, and gained one that is too large and one that is valid. | No. That fix refused valid rows, and was narrowed. | **Not for that frame**, which still stopped a source. It became the known issue [found-570](bugs/bug-found-570-data-after-an-empty-block-of-lz4.md), which has since been fixed. The other old cases remain, and the new ones require more. |
| `producer.py` lost the cases of a frame that is sent in parts, and requires that a batch is not divided. | No. That fix could lose rows, and was undone. | **Not for large frames**, which are the known issue [found-471](bugs/bug-found-471-frames-too-large.md). |
| `planning_stops_at_the_memory_budget_but_may_copy_and_free_more` gives each statement a new server. | Yes. After the first statement the manual allows 429 as well as 413. | Yes. The statements, the budget and the statuses are the same. |
| The stalled body of `one_token_holds_at_most_half_of_the_room_for_bodies` drips on, and the wait for it is bounded. | Yes. A gateway rightly gives up a silent body, and the wait was endless. | Yes. The sizes and the statuses are the same. |
| An interrupted load of Parquet expects 25,250 rows instead of 25,000. | No, the system changed the size of its parts. | Yes. The counts are still exact, and the total is the same. |
| The test of a Kafka source's large defaults has a second table. The helpers of `illness.rs` and `engine.rs` have moved. | No. | Yes. The old inputs and bounds remain. |
| The script of found-353 sends larger batches from more clients, and no longer restarts. | No. It shows what remains after a partial fix. | It is expected to fail, so it guards nothing. |
| The test of slowed input counts ticks. The test of a sink's compressible topic has half the allowance and fewer rows. The test of compressed batches sends 600 records instead of 900. | The second passed without its fix. The third was only slow. | The first two are. The third has less margin, but its 540 MB are still just over its bound of 512 MiB. |

## The tests of large transactions

Someone who had not written the fixes of found-480, found-353 and found-640 checked their edits to existing tests, and ran the edited test.

| edit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `the_input_buffer_is_smaller_under_a_small_budget` fills the buffer with twelve unfinished messages instead of twelve `COPY` statements. | No, the system changed. Those statements are now refused sooner, by the room for uncommitted rows. | Yes, for the buffer. The budget, the twelve exact readings of 15 MiB each, and the refusal are the same. It no longer shows that the lines of a `COPY` count in that buffer, but a new test in `limits.rs` shows that they count in the smaller room. |
| That test then moved from a budget of 256 MiB to 512 MiB, and its wait became bounded. The checker made this edit, and a third person read it and agrees. | No, the system changed. Since [found-473](bugs/bug-found-473-unfinished-requests.md) only eight such messages fit in 256 MiB, and the test waited for ever. | The buffer has 256 MiB under both budgets, and the readings and the refusal are the same. **It no longer tests the buffer's least size**, which other limits now keep from being reached. |
| `a_time_that_comes_in_many_parts_reads_the_ties_once` does its merges on its own thread. The checker made this edit too, and the same person read it and agrees. | Yes. It counts pieces, which are smaller while the merge thread lags, and it failed 8 runs of 60 on two crowded cores. | Yes. The input and the limit are the same. It passed 120 runs of 120 on those cores. |
| The scripts of found-353 and found-480 were deleted. | No, their bugs are fixed. | They were expected to fail, so they guarded nothing. Run unchanged, they now peak at 241 and 73 MiB. The second is that low because its transactions are refused. |

## The reproductions of found-330 and found-331
Found-331 was fixed in part, so its script in `testing/known_issues/connectors` was changed to show what is left. Someone who had not written
the edit ran the old and the new script against the builds before and after the fix. The old script was not wrong, but it now passes.
| script | before the fix | after it |
| The old script exchanges two roles' names twice. | It shows the bug. | It passes. |
| The new one names a table that hid another. | It shows the bug. | It shows the bug. |
The new script is as strict. Its verdict is the same, and it waits 20 s instead of 10 s for the right value, which can only make the bug harder to show.
The case of the old script is now in a test that must pass.
The script of found-330 was changed in the same way, and was restored when [that fix was undone](bugs/bug-found-330-null-with-no-earlier-value.md).
The two tests of what that fix refused were removed with it. The script of found-611 became a test that must pass.

## The tests of a snapshot that is held up

Since the fix of [found-670](bugs/bug-found-670-source-that-waits-after-an-alteration.md), a snapshot that waits for a transaction upstream is `snapshotting` for only 15 s.
Two tests awaited that status before their next step, and could have missed it on a busy machine. They now wait until PostgreSQL shows that the creation of the slot is blocked.
Someone who had not written the edit read it, and found it as strict. That moment is the one that the tests meant, their later assertions are unchanged, and a third test still requires the status.

## How the fault suite knows a node's process

Since [found-740](bugs/bug-found-740-fault-suite-kills-a-stranger.md), the suite knows a process by its id and its start time. Someone who had not written the edit read it, and ran the old and the new suite with few process ids.
The old suite was wrong, since it could signal a stranger, and could take a stranger for a living node. The new one is as strict. Every living node gets the same signals, and a node that dies unasked is still a violation,
now even if its id has been reused. If a listing lacked the start time, every node would count as dead and the run would fail. `forbid_writes` still fails for a process that is gone.
No limit, timing, workload, seed or check has changed.

## Raw batches for a new Kafka topic

The tests' function `send_batch` now sends its batch again while the broker says that it does not know or does not lead the partition. Someone who had not written the edit read it, and ran tests that use it.
It is as strict. A single broker gives those two errors before it has stored anything, so no batch is stored twice. Any other error still fails the test at once, and those two fail it after the usual timeout.
No batch has changed, and nor has any check of the engine.

## The subscriber that waits for a suspension

`a_new_view_that_keeps_too_much_of_the_log_before_it_has_any_content_is_suspended` failed once on a busy machine with `HistoryGone`. It now reads its subscription while it waits. Someone who had not written the edit read it and ran it.
**The old test was wrong, and the new one is as strict.** A view keeps about 68 s of history, and rightly fails a subscriber that is further behind. The whole test takes about 70 s of its fivefold clock, so the unread subscriber had little margin.
With a wait 25 s longer, the old form failed four runs of four and the new form passed all four. The query, the limit, the timeout and the assertions are the same, and the other view is now also checked at every step of the wait.

The new test cannot hang, since both the wait and each step have the timeout of 120 s. It passed 44 runs of 44 on one crowded core, 10 of them with a pause of 20 s and 9 with repeated pauses of up to 3 s.
It could still lose its history if the subscriber alone were held up for about 13 s while the log and the replica ran on.

## The test of found-750

`a_lookup_that_loses_its_table_is_not_refused_as_a_query` was replaced with the fix of [found-765](bugs/bug-found-765-lookup-refused-without-the-log.md). Someone who had written neither test read both, and ran the new one.
The old test was not seen to fail, but it was weak: it reached the bug only by a race, and excused any read that took a second. **The new one is as strict.** It holds a read at the moment of the bug, excuses no refusal, and requires the exact answer.
It keeps the old case, a stale read during `DROP TABLE`, and adds fresh reads, `TRUNCATE` and the loss of the log. It no longer tries other moments of a read by chance.

It passed 86 runs of 86 on two crowded cores, 44 of them with random pauses of up to 6 s. The runs without the fixes were not repeated. Its retries have no limit, so an engine that always answered 503 would make it hang instead of fail.

## The shard that loses every checkpoint

Since [found-744](bugs/bug-found-744-save-outlives-a-kill-in-a-test.md), that test gives the revived workers a new folder for their checkpoints, and no longer renames the old one.
Someone who had not written the edit read it, and found it as strict. Its assertions, workload and waits are unchanged. They found no way in which the engine itself could have caused the failure.
A second test, in `illness.rs`, had the same edit, and another reader found that one as strict too.

## From 22b5ea65 to 9bc6ce1b: slabs, key tables and zones

Someone who wrote none of that code read every test that lost lines or changed an expectation. They did not run those tests.
**No limit, timeout or seed of a fault, simulation or memory test has changed.** Two unit tests check less than they did, and are marked below.

| edit | is it as strict? |
| --- | --- |
| The simulation gained `--zones`, and `a_replica_does_without` takes several machines. | Yes. Without that flag a seed makes the same draws, and one machine gets the same verdict. |
| The fault suite gained a shape with zones, and the fault `lose-zone`. | Yes. No other shape is dealt it. **CI does not run that shape**, nor `set-zones` on real nodes. |
| The oracle's rig gives half of its starts tiny key tables, and the rest tables that turn into runs at one of five sizes. Sums have no key table any more. | Its checks are the same. Only a tenth of the starts now have runs from the first row, where two fifths had, and runs are no longer the default. |
| The oracle's test of expiry has four more queries, and the dataflow's random test stores its events in slabs for two seeds in three. | Yes. The checks are the same, and the old form is still met. |
| The test of a page that is found damaged after the start now asks for runs. | Yes. That is the form it had. Its sibling has key tables. The cluster's other tests now run on key tables, as the product does. |
| `old_runs_are_dropped_whole_and_no_stray_row_keeps_them_alive` allows new pages among the older half, if they hold only keys of late rows. | **Slightly less**, since it allowed none. Late rows now go to their own slabs. Rewriting an old page still fails it, and the limit on stored rows is the same. |
| `keys_of_one_rank_are_told_apart` tests the index alone, with colliding hashes and a limit on what is left after removal. | **No.** It no longer has a whole table compare two colliding keys, read them at an earlier time, or cut 30,000 keys of one rank into pieces. |
| The key table's model compares an upsert's old rows, and no longer its ranks. | Yes. An upsert no longer returns sorted rows. The arrangement's test now also counts the changes before they are sorted. |
| `a_frame_is_sought_past_many_deleted_rows_on_another_thread` makes a new operator before its last step. | Yes. A running operator now knows where the deleted rows end, so only a restored one must seek. |
| The test that `load` uses a new sequence each day became one that it marks a file with its table. | That mechanism is gone. The log has a new test of how long a file is remembered. |
| Debezium's case of a lost null begins with a row that has no default. | Yes. A default in a snapshot now stops the source by itself, which a new test requires. |
| The mutant of a top-k drops a batch's later retractions, in the rewritten code. | It is a like bug, and names the same test. |
| The recorded plans read `events` in place, derive two `DISTINCT`s, and exchange the sides of one join. | Yes. Each still shows what its comment says. |
| The test of operators in the middle of a step moved, and others follow new names and fields. | Yes. Their assertions are the same. |

## From d54c0a1c to 09e5c3b9, read again as a whole

Someone who wrote none of that code read every line that the fault suite, the simulation, the history checker and the tests of clusters had lost.
**No limit, timeout or seed has changed.** The earlier verdicts stand, with these additions.

| edit | is it as strict? |
| --- | --- |
| The tests' `spill_through` first lists the updates that can spill. | Yes. The feed now spills only what it has listed, so the old form would have spilled nothing. One test asserts that the update has runs. |
| `key_tables_and_runs_restore_each_others_checkpoints` has a budget of 64 MiB. | Yes. It is new since 0.2.0, and asserts the form of the state, and that no work was done, after each restart. |
| `a_replica_that_finds_a_page_damaged_as_it_fills_a_key_table_recovers_by_itself` is new. | **It had no key table.** Its budget of 256 KiB leaves them 8 KiB, and their size was 0 both before the damage and after it. It now has 64 MiB, and asserts the form. The engine passes. |
| The cluster's other unit tests have that small budget too. | As strict as in 0.2.0. But they run on runs, so the section above was wrong to say that they run on key tables. The oracle, the fault suite and the history checker crash those. |
| The test of two versions of workers lost the case of release 0.1.0. | It went with that promise (W15). |
| `a_source_follows_what_is_altered_here` adds a label that the upstream type lacks. | Yes. The source now adds the upstream label itself. The row must still arrive with no new snapshot. |
| The history checker takes `duplicate_column` to mean that a repeated rename is done, and excuses a rebuild that a `PURGE` overlaps. | The first ends an endless loop, and the second belongs to a new check. |

## The auditor that reads while it waits, and syncs on other threads

Someone who wrote neither read the edits that came with [found-950](bugs/bug-found-950-long-outage-of-a-shard-ends-subscriptions.md) and [found-960](bugs/bug-found-960-syncs-blocked-a-single-threaded-runtime.md).

| edit | is it as strict? |
| --- | --- |
| The auditor reads its subscription during each wait, and checks those steps afterwards. | Yes. The old one was wrong to leave it unread for longer than history is promised. Every step is still compared, any error fails the test, and the timeout is the same. `FeedSubscription::next` changes nothing before its one wait, so a cancelled read loses no step. |
| The simulation says that its thread is simulated, and other tests' syncs leave their runtime. | Yes. The simulation's work runs in place, as before. `holding_runtime` needs a lookup's planning to be its first blocking job, and it still is, since the head and the ticks are read from memory. |

## The tests of `PURGE`, and others up to ea5d40d5

A plain `PURGE` [no longer starts every worker again](purging-without-a-pause.md). Someone who wrote none of these edits read them.

| edit | is it as strict? |
| --- | --- |
| The fault suite's purge beside an ill node is a `PURGE REBUILD`, and comes after one of each other kind. | Yes. The old case has the same checks, and the view is now also read before it. |
| One test in `poison.rs`, one of lookups during a replay, and the script of found-673 send `PURGE REBUILD`. | Yes. That is the mechanism that each tests, and their assertions are the same. |
| The test of an interrupted `cluster up` sets `HTTPS_PROXY` to a dead address. | Yes. It only adds a way to fail. |
| The oracle has a second kind of script, and the model of flow control takes a replica's speed. | Yes. The old tests have the same seeds, speed and limits. |

## From d3a58c7e to 7c511c39: the fixes of 0.4.0

A model that wrote none of the edits read them, and did not run these tests. Another such model read the last two rows. The fault suite and the quorum's tests have no changed case.
**No limit, timeout or seed has changed.** The history checker has more load. Five edits check less than before in some respect, and are marked below.

| edit | is it as strict? |
| --- | --- |
| The simulation, and the tests of the log and of the cluster, fill new fields of `Origin`, `Purge` and `View`. | Yes. Their draws and assertions are the same. |
| The mutant `unarchived-rows-are-discarded` follows its line to `expiry_holds.rs`. | It is the same bug, and names the same tests. Every mutant's patch still applies. |
| The history checker gained the clients of `passing_time.py`, their checks and one lie. It keeps the original running during the restore, and resumes its subscriptions at the restored server. | Yes. Every old client and check stays. The new clients always run, so a seed has more load than it had. |
| Four tests of a sink that has missed final windows expect those windows, where they expected it to stop. | Yes, for the new promise, and their waits are the same. The PostgreSQL test also sets the sink's progress back ten minutes, and requires the stop. |
| The two of those for Kafka look for one record. | **Less in one respect.** They no longer make a keyed sink stop, and only PostgreSQL's test expects the new error. `windows/absences.rs` compares every window in each kind of sink. |
| The reader of topics takes a tombstone for a null value, where it panicked. | Yes. The keyed topics that it now reads have them, and one in a topic of changes still fails. |
| Debezium's change of key with a dropped column first expects the source to stop, and then sets `on_divergence`. | Yes. The stop is new, and the final row is the same. |
| `statements_and_portals_count_against_a_roles_memory_until_they_are_closed` expects the refusal at `Bind`, and at least one portal where it expected two. | Yes. The old count included the refused portal. Both require one to succeed and one of ten to be refused, under the same limit. |
| The test of Parquet files with 2 GiB in a column loads each of two files once. | **No.** It lost the second load, which had to add nothing, the number of the first refused row, and the loads after a column is renamed or added. Only the refusal of a wide first batch went with its mechanism. Its name still says "loaded once". |
| A load that stops at a huge row now carries on once that is mended. | **Slightly less.** It checks the counts that `load` prints, and no longer the table's. |
| `a_file_is_marked_with_its_table` is deleted. | **Slightly less.** That mark gave way to a note. The log's test of how long a file is remembered still builds only the old mark. |
| A file that an earlier release loaded without its partition no longer keeps out an equal file of another partition. Other tests of `load` expect new words, and one adds `--skip-copies`. | Yes. They compare the table's rows as before. |
| The rules of 0.1.0 that lost quotes are now expected to be corrected. | Yes. The refusals and their cures moved to a test with another backup. |
| `drivers/producer.py` and `producer.mjs` expect `already_applied` after a lost attempt. | Yes. They are as strict or stricter. |
| `writes/expiry.rs` dropped `rows_that_expire_in_a_stream_can_be_changed`. | It is stricter on safety, but **that test had five cases that had to commit**. `api/steady_expiry.rs` now covers single statements and scripts. |

After that reading, the test of 2 GiB in a column got back its second load and the number of its first refused row.

## From a21cc7df to 40907907

A reviewer (a model) that wrote none of the edits read them, and did not run these tests. The fault suite has no changed case, and no limit of a fault test has been raised.
Two edits check less than before in some respect, and are marked below.

| edit | is it as strict? |
| --- | --- |
| CI runs the programs `api` and `writes` with their data in `/dev/shm`, if that has 24 GiB free. | **Less in one respect.** The assertions stay, but this changes the timing of the tests that kill `serve`, such as those of `api/restart.rs`. A sync takes no time there, so a kill seldom falls between a write and its answer, and no test meets a slow sync. After this review, the test that kills `serve` amid batches was put back on disk. |
| The test of a source that outlasts its tombstones has the broker compact, where an aborted transaction stood in for that. | Yes for the report: the old test was wrong to expect one for an aborted transaction, and `kafka/history.rs` now requires none. It also checks the lasting tombstone's delete. **Slightly less** for the table `brief`: it waits for `max(id)` where it counted two rows, so nothing checks which rows remain. |
| The simulation has a mode `--mishaps`, and its full disks count refused writes. | Yes. The old modes keep their seeds, faults and limits. The new case of two clocks ahead was edited to set them right before the final blackout, so it leaves out two witnesses that boot with wrong clocks. That is a known issue, with a script. |
| The simulated etcd names its member and term, and begins a term whenever it forgets. | Yes. No check has changed. It never comes back from a rollback in the same term, so the simulation assumes that a term shows a rollback, and does not test it. |
| The history checker excuses rebuilt views only after `PURGE REBUILD`, where any purge did. | It is stricter. |
| The mutants `etcd-is-trusted` and `store-is-not-repaired` follow their lines. | They are the same bugs, and name the same tests. Both of the old sites of repair call the new one. Every mutant's patch applies. |
| Empty `while` loops have become `wait_while!`. | Yes. The conditions are the same, and a wait now fails after five minutes. |
| The test of an overflow and a restart sums intervals in the view that summed integers. | Yes. It suspends as many views, and the old query must still be refused as out of range. |
| The test of a script's identity gained two scripts and a kill. A restored sink must stop in every kind, where two had to. The restart in `windows/crossing.rs` also binds every definition again. | They are stricter. |
| The test of concurrent purges first purges until one has shadow views, and has two more views. | Yes. The assertions are the same but for the count of views. |
| A table that lacks refused rows must go on failing after it leaves its publication. A transaction must not update its own expired row. | Yes, for the new promises. |
| A new build must start 630 to 680 s back beside a much older pin, where it had to start at the latest base. The tests of slowed input follow the new throttle. | Yes, for the new rules. They inject no fault, and still bound each value on both sides. |
| Tests of memory use the tree of reservations, those of key tables delete rows by their true values, that of admission has a remote shard, and that of slabs has two more seeds. | Yes. The old seeds and expected figures stay. |
| The test of a missing witness restarts both others, where it restarted one, and one member of etcd is down. | Yes. A witness that keeps running now vouches at once. Both must say what they wait for. |

## From c1780947 to f42a1b18

This also covers b38c4360, 45324b0a, bd2dd6bf, 7d94b33c and 890dfeda, which had yet to be merged. A reviewer (a model) that wrote none of the edits read them, and did not run these tests.
The fault suite, the history checker and the mutants have no changed case, and every mutant's patch applies. Three edits check less than before, and are marked below.

| edit | is it as strict? |
| --- | --- |
| The model of compaction's lag, in `compaction_lag.rs`, measures stops only in its second half hour, and allows 10 s where it allowed 20. | **No.** It is stricter once input has settled, but nothing bounds the first stops, where a bulk load meets the limit. The test that input is never slowed uses the same figure, so it ignores the first half hour too. |
| The reproductions in `known_issues/room` are deleted, and `filling_disk.py` and the log's `room.rs` take their place. | **Less in one respect.** Four of them failed at a tenth over the budget, as promise 7 requires. The new script prints its peak, and fails only at 384 MiB of 256. It does run in CI, on more statements, and checks the answers. |
| The reproductions of found-382, found-671, found-752 and user-06 are deleted. | **Less for two.** Each has a test in its suite, but that of found-752 measures no peak. The README lists found-671 as open, and no test is expected to fail for it. |
| `ScriptedClock` moves forward to a stamp that a transaction awaits ([ci-05](bugs/bug-ci-05-stamp-is-awaited-on-a-clock-that-stands.md)). | Yes. The old clock was wrong never to reach it. It moves only that far, real clocks ignore the call, and no assertion has changed. On this clock any wait is free, so these tests would not notice a stamp that is too far ahead by its delay. |
| The fault suite has four more faults and five more cases, and its ports begin lower. | Yes. The faults have weight 0, so they are dealt only when asked for. |
| The simulation has two more mishaps, and its etcd can begin a term twice. | It is stricter. `--mishaps` makes the same draw from the same six, and a term repeats only in the new case. |
| The slow store of `failover/shortcut.rs` can be released. | Yes. The old test never releases it, so each read takes as long as before. |
| The test of a missing witness kills all three and a member of etcd, and restarts two. | Yes, as the last section says. |
| The test of etcd's terms requires all three members in one term, and then lets a majority vouch. | Yes, for the new rule. Two members used to suffice, and are now refused. A later term, and one member that answers twice, are still refused. |
| The test that a purge reaches an outage's copy moved to `purged_copies.rs`, in `/dev/shm`. | It is stricter: it compares ids where it counted, and allows 5 minutes where it allowed 30. Its clock is paused, so syncs never took time. |
| A third role's live query is admitted where it got 429. A bystander may gain 100,000 errors where 10,000 suspended it. Input stops at 7.5% over the budget where it stopped at a tenth. | Yes, for the new rules. Each still checks both sides of its limit. |
| The sink that knows nothing of its windows first reads a final view without a bound, on a table without a retention. It read a view without `EMIT FINAL`. | Yes. The expected rows are the same. A view that becomes final has a new test, which expects its window to leave. |
| `windows/crossing.rs` checks the sinks after each outage, `absences.rs` also alters `earliness`, and tests of leaps, zones, Debezium's defaults and stale pages gained steps. | Yes. Every old assertion stays. In the first, the next event no longer meets sinks that are still catching up from that outage. |
| The audit's test names a secret in `DROP ROLE IF EXISTS`, where it used `DROP TOKEN IF EXISTS`. | Yes. The latter is now refused, which `writes/options.rs` checks, and the secret must be masked as before. |
| The reproductions of found-313, K22, K24, K26 and K77 show narrower cases. That of K57 waits 2 s, and that of found-580 reads the kernel's peak. | Yes. They are expected to fail, and follow what is left of each bug. |
| Backups from 0.4.0 on are restored with `--keep-tokens`, the console's tests expect new words and a question, dbt's test is no longer ignored, and fixtures fill new fields. | Yes. |

After that reading, the model of compaction's lag got back its limits on the stops of the whole hour.

## From f42a1b18 to 7ffde3f8

A reviewer (a model) that wrote none of the edits checked them by reading only. The fault suite, the simulation, the history and promise checkers and the mutants are unchanged, and every mutant's patch applies.
No seed has changed. Four edits check less than before, and are marked below.

| edit | is it as strict? |
| --- | --- |
| The last step of `filling_disk.py` truncates with 200 MiB free, where it had 100 (57d146e6). | **No.** The old step could be wrong to expect input afterwards, since a table that is partly in memory may free less than the reserve needs. But spilling stops at 128 MiB, so the script no longer truncates on a disk that refuses to spill. Truncating at 100 MiB, and then freeing 100 more, would be as strict. |
| That script no longer waits for the view on the full disk once the log says "this replica waits" (57d146e6). | **Less in one respect.** It applies only if the disk fills after the statement, which is three of the twelve with CI's seed. Nothing checks that the wait was needed, or that the statement was a rebuild. The limit on memory and the exact answers after room is freed remain. |
| Two of its four parts ran in CI without needing an answer on the full disk (e63f3f4c). | That was weaker, and 77d46631 undid it exactly, after ci-06 and disk-01 were fixed in the product. |
| `full_disk.rs` allows under 10 reads of runs in which no rows cancel, where it allowed under 2. | **No.** That limit went with a shortcut that [gave wrong answers](bugs/bug-warden-01-full-disk-repeats-rows-of-a-window.md), which is a recorded cost. Both cases remain, the limit is below the 14 reads that were recorded for ci-06, and a new test shows the wrong answer. An earlier edit scattered the keys, which is harder. |
| dbt's script has 900 s, where it had 180. | **Less in time only.** It injects no fault, its checks are the same, and the other tools keep their deadline. |
| The tests of the ticks are a program of their own ([ci-09](bugs/bug-ci-09-etcd-starves-the-stores-tests.md)). | Yes. All twenty are unchanged, and CI finds the program by itself. The stores' tests lose only the chance load of their neighbours, and the three mutants that name `quorum` name tests that stay in it. |
| The writer of `log_a_segment` ends before the stores are wiped ([ci-10](bugs/bug-ci-10-late-write-restores-a-wiped-blob.md)). | Yes. The old test was wrong, since a living writer could rightly put the blob back. The write, the repairs and the assertions are the same, and no other test uses it. |
| The test of Debezium's changed key sends strings, and waits for an offset where it waited for `max(id)`. | Yes for the stops, which must now give their exact reasons. For the harmless case it checks the source's offset instead of the table. The test is new in this range. |
| The test of a power cut also runs `resize`. Those of schemas, of a commit that awaits a standby and of the Python client gained cases. | Yes. Every old case stays. |
| `poison.rs` splits its helper, the rig can start PostgreSQL 18, and the other tests of clusters are new. | Yes. The old tests get the same retries, deadlines and server. |

After that reading, the last step of `filling_disk.py` became what the reviewer proposed, and `full_disk.rs` got back its limit of two reads. The excuse for a replica that waits remains.

## From 72a31b1b to c47f56c1: Debezium by evidence

A reviewer (a model) that wrote none of the edits read those to `history.rs`, `sources.rs` and `debezium.rs` in `testing/program/cluster/kafka`. Most went with guesses that [were deleted](debezium-by-evidence.md).

| edit | is it as strict? |
| --- | --- |
| Four tests of changes of schema, with imitated events, are gone. | Yes for exact sources: 23 real migrations and 9 refusals replace them, with harmless cases too. **Less in two respects.** None restarts the engine between the shape and its change, and none widens a `char(n)`. Inexact sources no longer promise these stops. |
| The tests of second snapshots and of counted reads moved to `evidence.rs`. | Yes. The read that is held up, the restart, the snapshot of one row and the second source remain, and an empty snapshot is new. **Less in two respects.** The second source now exists before the snapshot, where it was created while the count was awaited. And no create is repeated after a snapshot that has read its row. |
| The test of a key that two rows of a snapshot share became one step of `evidence.rs`. | **No.** The stop is still promised, but no restart lies between the two rows, and no record is sent twice, which must not stop the source. |
| A topic with the events of two tables is no longer tested. | **No.** An exact source promises to refuse it. |
| The tests of a create whose key is taken, and of an update that changes its key, are gone. | Yes, for the new rules. A `DEFERRABLE` key and another key are refused beforehand, with the real Debezium. |
| The real truncation no longer goes on under `on_divergence = 'continue'`, and its message is matched more loosely. | Yes, for the new rule that the evidence still stops such a source. Nothing tests that rule itself. |
| The test of a partitioned table's second snapshot, and that of defaults in a snapshot, became steps of other tests. | Yes. Rows are now deleted only after `RESNAPSHOT`, and both sides of that are checked. |
| Other tests gained `exact = false`. | Yes, with the same assertions, except for the stop at a dropped column. |

After that reading, `evidence.rs` gained a test of a record that is sent twice, a shared key across a restart, and a topic of two tables.

## From 6705a975 to bdd69d54

A reviewer (a model) that wrote none of the edits read them, and tried the same rules on the running program. No seed, limit or deadline has changed.

| edit | is it as strict? |
| --- | --- |
| `a_session_that_is_final_only_between_two_ticks_reaches_every_sink` leaves the sessions of 6 s and of an hour out with `WHERE`. | **Less in one respect.** The old test was wrong under the new rule, which makes them errors, and the session that is final for a microsecond is checked as before. But nothing checked any longer that one microsecond more is too long, since the new test's session is a second over. `long_sessions.story` now has both sides of that limit. The endless session is still in the table while that is copied, though no longer in the view. |
| `an_expired_window_stays_in_a_topic_although_no_header_names_it` puts its records in the partitions that xxh3 gives. | Yes. The old records were placed as no release ever placed them, and a sink must now stop at such a topic. The assertion is the same. |
| The log's test of a hold waits 65 minutes and expects the row, where it expected none after 60. | Yes, for the new rule. It still checks that the delivered row leaves. That a hold can end is checked by a new test, which also has a sink that must lose nothing. |
| `the_log_takes_up_a_layout_from_any_nodes_file…` and the test of what a browser could send to etcd make their cluster with `--insecure`. | Yes. The first calls the nodes from the test's own process, and checks nothing about links. The second is about plain links, which only that flag now gives. A new test shows that a default cluster's etcd hears no caller without a certificate. |
| The test of strangers at every port moved its checks into a helper. | Yes. The ports and the three impostors are the same. |

The same reviewer then changed three tests, which nobody else has read yet. The test of certificates in a home starts its nodes by hand, since `cluster up` no longer uses the home. The test of etcd's quota moved its first half into a helper.
The package's test creates each of a unit's state folders.

## A refusal for lack of memory, over either protocol

Two fault tests failed amid the hostile tokens, when a subscriber over PostgreSQL's protocol got `53000` for about half a second. The slow subscribers held more than the readers' assured share, and eight sparse batches then filled the gateway.
A subscriber over HTTP got the same error at the same moment, as status 429, which promise 7 allows and the checker has always counted as a temporary failure. The checker's translation of SQLSTATEs lacked this one, and took it for a 400.
It now reads `53000` as 429. No seed, limit or deadline has changed, and the load must still be served after each attack. Shorter ticks probably exposed the gap, since the clients now subscribe more often.
That edit was looser, as the review below found, and **it has been taken back**. The system is mended in its place. A new subscriber reserves nothing, so a full process now refuses it only if its own token holds over 128 KiB for slow readers.
Its short lines need no room, and it waits for room for long ones, as a subscriber that has begun does. A separate assured share for each token would end that wait too, but a process could then pass its budget by another sixteenth.

## The review of what changed from 46cab0f3 to 6a668603

A reviewer (a model) read every line that was removed from the fault tests, the generators, the checkers and the pages of promises, and ran none of them. It wrote the edits to `testing/promises` itself, so nobody else has read those.
Nothing was removed from `testing/simulation`, `writes.md`, `kafka.md` or `postgres.md`.

| edit | verdict |
| --- | --- |
| The fault suite reads `53000` as 429. | **Looser.** A refusal over PostgreSQL's protocol now passes wherever one over HTTP does. That is consistent, but the two tests passed on 46cab0f3, and no longer notice that one token's slow readers get a good subscriber refused. Promise 6 says that a slow subscriber holds back no other. |
| `cluster/table_sinks.rs` suspends the view where it paused the sink. | **Narrower.** It still reaches the rows that the log holds back, which a paused sink no longer needs. The new test of a spool has kills and a restore, but no outage past a retention and no lost checkpoints. |
| `api/table_sinks.rs` no longer expects `ADD CHECK` to be refused. | As strict. `kept_facts.rs` has that assertion, for a sink that is really behind. |
| `intruders.rs` waits 30 s for 20 s. | As strict, for a limit that is looser: a checkpoint is now overdue after 30 s. |
| `flow_control.rs` allows a live row 125 ms for 120 ms, three times, and expects ticks of 95 ms for 50 ms. | **Looser** by 5 ms, as a cost of longer ticks. The bounds on staleness and refusals are unchanged, and the first tick now counts too. |
| `large_state.rs` has two variants, and updates its table before it waits for key ranges. | As strict. Coded slabs keep their test, with another query for `stops`, and the former schema now tests the key group. |
| The oracle loads PostgreSQL's rows with no timeout. | As strict. The queries keep theirs, and a seed that was too slow is skipped as before. |
| `api/backups.rs`, `lookups.rs`, `faults/backups.rs` | As strict: a renamed function, a visibility and imports. |
| `marrow.rs` and the checker's tests expect 604 views. | Stricter, by one view. |
| Marrow's generator makes scans by position, and filters reroutes. | No kinder. A scan takes the same roll as before, and every reroute is of a live parcel, so the generator's own filter drops none. |
| Marrow's checker finds the scans of several partitions in one pass. | As strict. Manifests keep their order, scans need none, and a batch with refused rows is still made whole. |
| The history checker's list of purges has moved, and it has four new options. | As strict, with the same purges and the same draws by default. |
| Promise 1 gains imports, whose steps show before their stamp. | No weaker for batches. A large import is not at one stamp, and says so. |
| Promise 2 lets a view skip rows that fail. | Only for a view that asks for it. |
| Promise 7 adds key groups to the state that cannot leave memory. | **Weaker.** A stream's keys could spill before. |
| `cluster.md`: a standby takes over in 155 to 175 ms, for 110 to 130 ms. | **Weaker** under input, as a figure and not as a promise. |
| `files.md`: `load` holds a few batches in memory, for one. | Weaker in memory. Its promises about repeats are unchanged. |
| `security.md`, and what a cluster does not survive | As strict or stricter. |

## The review of what changed from 2e640c55 to 9621a35d

A reviewer (a model) that wrote none of the edits read the lines that were removed from the tests, the generators, the checkers and the contract. It ran none of those tests.
It then added `--matched` and `--dossiers` to the history checker, which nobody else has read. No seed, rate or deadline of a fault test has changed.

| edit | verdict |
| --- | --- |
| The fault suite no longer reads `53000` as 429, and a full gateway admits more subscribers (`follow/memory.rs`). | **As strict again as on 46cab0f3, and the mend is partial.** The test of the readers' share comes first and is unchanged, and admission reserves nothing. But a good subscriber still waits for room for a line of over 16 KiB, and is ended after 20 s, and a good token's answer of over 128 KiB is still refused. The known issues say so. Only limited tokens are counted, so an administrator's slow readers do not get its next subscriber refused. |
| The rigs set `DELTAFLOW_ALLOW_SMALL_MEMORY`, and found-672's script is gone. | As strict. The budgets are the same, that script accepted a refusal, and a new test has the refusal in four commands. |
| The scripts of K82 and K83 are gone. | As strict. `postgres/infinities.rs` and `failover.rs` have their cases. The stand-in is now tested in one process, and no longer on the real program. |
| Tests of refused rows use the year 250,000 and the numeric `Infinity`, for `infinity` and `NaN`. Arrow's refused second is `i64::MAX - 1`. | As strict. The old values are now stored, and the assertions are the same. |
| `everyday_expressions_cannot_fail` lets a difference of times fail. | Right for the new rule, which is **weaker**: one infinity fails a view that measures its column, even in a row that the view leaves out. Such a value could not be stored before. |
| The expressions' new sample passes over some of our errors. | As strict. The excuses hold only for the new sample, and the old one draws first. |
| The shortcut's unit tests count in tenths, and give 10 GiB a measured fetch of 220 s. | The expected moments are the same. **That one case is easier**, since the policy no longer guesses that time from the size. Three new tests have the rest. |
| A sink into a table stops at a possible gap and after a restore, and a `PURGE` that it could not pass on is refused. The tests now set the options that go on. | Stricter. Each checks the stop or the refusal first, and then the same rows as before. One test of `kept_facts.rs` only sets the option. |
| A CSV with semicolons is accepted, where a test expected a hint. | Right for the new rule. |
| Marrow's benchmark goes on after a failed lookup, read or late view. | As strict. Each is reported as wrong, and the run fails. |
| Its stream waits 30 minutes for a batch, as its load did. | **More patient.** The wait counts in the rows' delay, and the trial keeps its own limit. |
| The mutant `key-range-misses-its-first-key` is gone, and five are new. | **Less in one respect.** Its line has moved to `ranges.rs`, where no mutant changes it. |
| Recorded plans | They show the matched join, the count of `NaN`s and the checks for infinities. Three plans of `time.txt` gained a node for errors. |
| The model of flow control can delay the log. | As strict. The old cases have no delay, and keep their bounds. |
| Two of the new tests were eased after they had failed. The oracle's `matched` asks for 10 joins that swept and allows 2 to go on, where it asked for 12 that stopped. `infinities.rs` has `>` for a `BETWEEN`. | The first is looser about sweeps, and compares the same answers. We ran the `BETWEEN` on the program. With an infinite `since`, the view fails, while the ad-hoc query answers with the right finite rows, where PostgreSQL 15 would fail. |
| The contract's limits have moved to `limits.md`. | No weaker. A row's largest setting reads 16 MiB for 16 MB. Promise 7 refuses a budget under 256 MiB, and a restore brings back no revoked grant, which are both stronger. |
| Promise 7 admits that a start with more workers than before can overrun the budget, and promise 4 that a malformed row has its batch refused. | **These are admissions** that the contract's text of those promises lacked. The list of promises now marks the second as a weakening. |
