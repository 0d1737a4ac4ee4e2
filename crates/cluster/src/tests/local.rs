//! One replica in one process, as `deltaflow serve` runs it.

use std::fs;
use std::sync::atomic::{AtomicU32, Ordering};

use deltaflow_catalog::{ADMIN, Edit};
use deltaflow_dataflow::{NodeStats, TableSizes};
use deltaflow_model::Code;

use super::*;

/// A view that never has its first content.
pub(super) const STUCK: &str = "CREATE MATERIALIZED VIEW stuck AS
    SELECT count(*) FROM generate_series(1, 500) a, generate_series(1, 2000) b WHERE md5(repeat((a * b)::text, 30000)) < '8'";

fn start(world: &TestWorld, folder: &str, threads: usize) -> Replicas {
    Replicas::local(world.host(folder), threads)
}

async fn uses_key_tables(replicas: &Replicas) -> bool {
    replicas.stats().await[0].workers.iter().flat_map(|it| &it.nodes).any(|node| node.key_table_bytes > 0)
}

async fn restart_after_partial_checkpoint(replicas: Replicas, host: &Host, stamp: CommitTime) -> Replicas {
    until(async || host.folder.latest_partial().await.is_some_and(|part| part.checkpoint.time > stamp)).await;
    stop(replicas, host).await;
    Replicas::local(host.clone(), 2)
}

async fn stop(replicas: Replicas, host: &Host) {
    drop(replicas);
    // A save outlives its replica.
    until(async || Arc::strong_count(&host.folder) == 1).await;
}

/// The nodes of the first worker.
async fn nodes(replicas: &Replicas) -> Vec<NodeStats> {
    Vec::from_iter(replicas.stats().await.remove(0).workers.into_iter().take(1).flat_map(|worker| worker.nodes))
}

#[tokio::test(flavor = "multi_thread")]
async fn views_come_and_go_while_rows_flow() {
    let mut world = TestWorld::new().await;
    let replicas = start(&world, "replica", 2);
    let mut auditor = Auditor::open(&world, &replicas).await;
    auditor.audit(&mut world).await;

    let created = world.define("CREATE MATERIALIZED VIEW again AS SELECT hub, count(id) FROM parcels GROUP BY 1").await;
    let stamp = auditor.audit(&mut world).await;
    let again = world.view(&replicas, "again").await.unwrap();
    for time in [created, stamp] {
        assert_eq!(
            add(RowCounts::new(), &with_timeout(again.read_as_of(time)).await.unwrap().rows),
            world.loads_at(time)
        );
    }
    let too_early = again.read_as_of(CommitTime(created.0 - 1)).await.unwrap_err();
    assert_eq!(too_early.code, Code::HistoryGone);

    let dropped = world.define("DROP MATERIALIZED VIEW again").await;
    assert_eq!(with_timeout(again.reach(dropped.next())).await.unwrap_err().code, Code::UndefinedTable);
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_one_off_query_sees_one_complete_time_and_leaves_nothing_behind() {
    let mut world = TestWorld::new().await;
    let replicas = start(&world, "replica", 2);
    let stamp = world.churn().await;
    let nodes = async || replicas.stats().await[0].workers.iter().map(|worker| worker.nodes.len()).sum::<usize>();
    with_timeout(world.view(&replicas, "loads").await.unwrap().reach(stamp)).await.unwrap();
    until(async || replicas.stats().await[0].workers.iter().filter(|worker| worker.nodes.len() > 1).count() == 2).await;
    let nodes_before = nodes().await;

    let relation = world.bind("SELECT hub, count(DISTINCT id) FROM parcels GROUP BY hub");
    let answer = with_timeout(replicas.query(relation, stamp, None)).await.unwrap();
    assert_eq!(add(RowCounts::new(), &answer.rows), world.loads_at(stamp));

    let endless = world.bind("SELECT max(a.id + b.id * c.id + d.id) FROM parcels a, parcels b, parcels c, parcels d");
    tokio::select! {
        answer = replicas.query(endless, stamp, None) => panic!("it has finished: {answer:?}"),
        () = until(async || nodes().await > nodes_before) => {}
    }
    until(async || nodes().await == nodes_before).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn key_tables_and_runs_restore_each_others_checkpoints() {
    let mut world = TestWorld::new().await;
    // The usual budget of these tests has no room for a key table.
    let mut host = Host::new(world.log.clone(), world.link.clone(), &world.directory.path().join("replica"), 64 << 20);
    host.checkpoint_every = world.checkpoint_every;
    host.key_tables = TableSizes::TINY.up_to(0);
    let mut replicas = Replicas::local(host.clone(), 2);
    let mut auditor = Auditor::open(&world, &replicas).await;
    for has_key_tables in [true, true, false] {
        let stamp = auditor.audit(&mut world).await;
        world.checkpointed("replica", stamp).await;
        stop(replicas, &host).await;

        host.key_tables = if has_key_tables { TableSizes::TINY } else { TableSizes::TINY.up_to(0) };
        replicas = Replicas::local(host.clone(), 2);
        assert_eq!(work_done(&replicas, "local").await, 0);
        assert_eq!(uses_key_tables(&replicas).await, has_key_tables);
        auditor.resume(&world, &replicas).await;
    }
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_recomputes_nothing_and_a_subscription_resumes_across_it() {
    let mut world = TestWorld::new().await;
    let replicas = start(&world, "replica", 2);
    let mut auditor = Auditor::open(&world, &replicas).await;
    auditor.audit(&mut world).await;
    let stamp = world.churn().await;
    world.checkpointed("replica", stamp).await;
    drop(replicas);

    assert!(work_done(&start(&world, "empty", 2), "local").await > 0);
    let replicas = start(&world, "replica", 2);
    assert_eq!(work_done(&replicas, "local").await, 0);
    auditor.resume(&world, &replicas).await;
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_beside_a_view_that_lags_does_not_compute_the_others_again() {
    const LATER: &str = "CREATE MATERIALIZED VIEW later AS SELECT hub, count(DISTINCT id) FROM parcels GROUP BY hub";
    let mut world = TestWorld::new().await;
    let host = world.host("replica");
    let restart_after = async |replicas, stamp| restart_after_partial_checkpoint(replicas, &host, stamp).await;
    let replicas = Replicas::local(host.clone(), 2);
    let mut auditor = Auditor::open(&world, &replicas).await;
    let stamp = auditor.audit(&mut world).await;
    world.checkpointed("replica", stamp).await;
    until(async || nodes(&replicas).await.len() > 1).await;
    let of_loads = Vec::from_iter(nodes(&replicas).await.into_iter().map(|node| node.node));

    world.define(STUCK).await;
    let replicas = restart_after(replicas, auditor.audit(&mut world).await).await;
    auditor.resume(&world, &replicas).await;
    let own = async || Vec::from_iter(nodes(&replicas).await.into_iter().filter(|it| of_loads.contains(&it.node)));
    until(async || own().await.len() == of_loads.len()).await;
    assert!(own().await.iter().filter(|node| node.updates > 0).count() <= 1, "only the table is replayed");

    // The restored replica takes partial checkpoints too, even of a view that the whole checkpoint lacks.
    let created = world.define(LATER).await;
    let stamp = auditor.audit(&mut world).await;
    with_timeout(world.view(&replicas, "later").await.unwrap().reach(stamp)).await.unwrap();
    let replicas = restart_after(replicas, world.head().await.time).await;
    auditor.resume(&world, &replicas).await;
    let later = world.view(&replicas, "later").await.unwrap();
    for time in [created, stamp, auditor.audit(&mut world).await] {
        let content = with_timeout(later.read_as_of(time)).await.unwrap();
        assert_eq!(add(RowCounts::new(), &content.rows), world.loads_at(time));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_keeps_the_state_of_a_view_that_a_new_and_lagging_view_reads() {
    const STUCK_READER: &str = "CREATE MATERIALIZED VIEW reader AS SELECT loads.* FROM loads, stuck";
    let mut world = TestWorld::new().await;
    let host = world.host("replica");
    let replicas = Replicas::local(host.clone(), 2);
    let mut auditor = Auditor::open(&world, &replicas).await;
    let stamp = auditor.audit(&mut world).await;
    world.checkpointed("replica", stamp).await;
    until(async || nodes(&replicas).await.len() > 1).await;
    let of_loads = Vec::from_iter(nodes(&replicas).await.into_iter().map(|node| node.node));

    let created = world.define(&format!("{STUCK}; {STUCK_READER}")).await;
    let replicas = restart_after_partial_checkpoint(replicas, &host, created).await;
    let head = world.head().await.time;
    with_timeout(world.view(&replicas, "loads").await.unwrap().reach(head)).await.unwrap();
    // The statistics must be later than the replay.
    let uptime = async || replicas.stats().await[0].workers.first().map(|worker| worker.uptime);
    for _ in 0..2 {
        let before = uptime().await;
        until(async || uptime().await > before).await;
    }
    let own = nodes(&replicas).await.into_iter().filter(|it| of_loads.contains(&it.node));
    assert_eq!(own.map(|node| node.updates).sum::<u64>(), 0, "no row has come since the whole checkpoint");
    auditor.resume(&world, &replicas).await;
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_of_another_size_keeps_the_checkpoint_that_it_began_from_while_a_view_lags() {
    let mut world = TestWorld::new().await;
    let host = world.host("replica");
    let replicas = Replicas::local(host.clone(), 2);
    let stamp = world.churn().await;
    world.checkpointed("replica", stamp).await;
    let created = world.define(STUCK).await;
    let replicas = restart_after_partial_checkpoint(replicas, &host, created).await;
    stop(replicas, &host).await;

    let replicas = Replicas::local(host.clone(), 3);
    let loads = world.view(&replicas, "loads").await.unwrap();
    with_timeout(loads.reach(world.head().await.time)).await.unwrap();
    tokio::time::sleep(20 * host.checkpoint_every).await;
    assert!(!host.folder.parts().await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_restored_from_its_own_disk_counts_before_another_is_saved() {
    let mut world = TestWorld::new().await;
    let original = start(&world, "original", 2);
    let stamp = world.churn().await;
    world.checkpointed("original", stamp).await;
    drop(original);

    for (name, has_checkpoint) in [("original", true), ("empty", false)] {
        let mut host = world.host(name);
        host.checkpoint_every = Duration::from_hours(1);
        let replicas = Replicas::local(host, 2);
        until(async || replicas.is_ready()).await;
        assert_eq!(replicas.stats().await[0].checkpoint_age.is_some(), has_checkpoint);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_is_right_whatever_a_crash_or_a_bad_disk_has_left_of_its_checkpoints() {
    let mut world = TestWorld::new().await;
    let original = start(&world, "original", 2);
    let mut auditor = Auditor::open(&world, &original).await;
    let stamp = auditor.audit(&mut world).await;
    world.checkpointed("original", stamp).await;

    for round in 0..8 {
        let name = format!("copy-{round}");
        let copy = world.checkpoints(&name);
        copy_folder(&world.checkpoints("original"), &copy);
        if let Some(victim) = fs::read_dir(&copy).unwrap().nth(round) {
            fs::write(victim.unwrap().path(), "rot").unwrap();
        }
        let replicas = start(&world, &name, if round % 4 == 3 { 3 } else { 2 });
        auditor.resume(&world, &replicas).await;
        auditor.audit(&mut world).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_finds_a_page_damaged_after_it_has_started_recovers_by_itself() {
    let world = TestWorld { key_tables: TableSizes::USUAL.up_to(0), ..TestWorld::new().await };
    recover_from_damaged_pages(world, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_finds_a_page_damaged_as_it_fills_a_key_table_recovers_by_itself() {
    // The usual budget of these tests has no room for a key table.
    let world = TestWorld { key_tables: TableSizes::TINY, memory_bytes: 64 << 20, ..TestWorld::new().await };
    recover_from_damaged_pages(world, true).await;
}

async fn recover_from_damaged_pages(mut world: TestWorld, has_key_tables: bool) {
    let original = start(&world, "replica", 2);
    let mut auditor = Auditor::open(&world, &original).await;
    let stamp = auditor.audit(&mut world).await;
    world.checkpointed("replica", stamp).await;
    work_done(&original, "local").await;
    assert_eq!(uses_key_tables(&original).await, has_key_tables);

    // Copying races with the next checkpoint, so it is repeated until the copy is whole.
    let mut copies = 0;
    let host = loop {
        copies += 1;
        let name = format!("copy-{copies}");
        copy_folder(&world.checkpoints("replica"), &world.checkpoints(&name));
        let host = world.host(&name);
        if host.folder.damage_every_page() {
            break host;
        }
    };
    let replicas = Replicas::local(host.clone(), 2);
    auditor.resume(&world, &replicas).await;
    auditor.audit(&mut world).await;
    assert!(host.memory.damaged_reads() > 0);
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_from_another_log_is_passed_over() {
    let mut other = TestWorld::new().await;
    let replicas = start(&other, "replica", 1);
    let stamp = other.churn().await;
    other.checkpointed("replica", stamp).await;
    drop(replicas);
    let ticks_of_other = other.writer.latest().next;

    let mut world = TestWorld::new().await;
    copy_folder(&other.checkpoints("replica"), &world.checkpoints("replica"));
    until(async || world.writer.latest().next > ticks_of_other).await;
    let replicas = start(&world, "replica", 1);
    Auditor::open(&world, &replicas).await.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspended_view_stays_so_across_a_restart_and_the_others_carry_on() {
    let mut world = TestWorld::new().await;
    world.define("CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM parcels a JOIN parcels b USING (hub)").await;
    let replicas = start(&world, "replica", 2);
    let pairs = world.view(&replicas, "pairs").await.unwrap();
    let edits = vec![Edit::suspend(pairs.id(), deltaflow_catalog::SuspensionCause::Stopped, "it is too slow")];
    let change = CatalogChange { version: world.writer.latest().catalog.version(), edits };
    let suspended = world.change(change).await.time;
    assert_eq!(with_timeout(pairs.reach(suspended.next())).await.unwrap_err().code, Code::ViewSuspended);
    world.checkpointed("replica", suspended).await;
    drop(replicas);

    let replicas = start(&world, "replica", 2);
    let refusal = world.view(&replicas, "pairs").await.unwrap().read(suspended).await.unwrap_err();
    assert_eq!(refusal.message, "materialized view \"pairs\" is suspended: it is too slow");
    Auditor::open(&world, &replicas).await.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_view_that_keeps_too_much_of_the_log_before_it_has_any_content_is_suspended() {
    let mut world = TestWorld::hurried().await;
    let mut host = world.host("replica");
    host.max_held_log_bytes = 2 << 20;
    let replicas = Replicas::local(host, 2);
    let mut auditor = Auditor::open(&world, &replicas).await;
    auditor.audit(&mut world).await;

    let query = "SELECT count(*) FROM parcels a, parcels b, generate_series(1, 4) n
                 WHERE md5(repeat(md5((a.id * b.id + n)::text), 2000)) < '8'";
    let created = world.define(&format!("CREATE MATERIALIZED VIEW slow AS {query}")).await;
    let slow = world.view(&replicas, "slow").await.unwrap();
    let refusal = auditor.check_during(&world, with_timeout(slow.reach(created))).await.unwrap_err();
    assert!(refusal.message.contains("more than is kept for any view"), "{}", refusal.message);
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn errors_of_many_views_suspend_those_with_the_most() {
    let mut world = TestWorld::new().await;
    // The 300 parcels of a round raise 100 bytes of errors for each number, so these views have 20, 15 and 0.03 MB.
    for (name, numbers) in [("most", 660), ("many", 500), ("few", 1)] {
        let sum = "sum((id || '-' || n || repeat('x', 20))::int)";
        let query = format!("SELECT {sum} FROM parcels, generate_series(1, {numbers}) n");
        world.define(&format!("CREATE MATERIALIZED VIEW {name} AS {query}")).await;
    }
    let replicas = start(&world, "replica", 2);
    let most = world.view(&replicas, "most").await.unwrap();
    let stamp = world.churn().await;
    for name in ["many", "few"] {
        with_timeout(world.view(&replicas, name).await.unwrap().reach(stamp)).await.unwrap();
    }
    let later = world.define("CREATE TABLE marker (n int)").await;
    let refusal = with_timeout(most.reach(later)).await.unwrap_err();
    assert!(refusal.message.contains("the most different errors"), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recomputation_takes_its_memory_from_the_budget_of_the_process() {
    let mut world = TestWorld::new().await;
    for _ in 0..10 {
        world.churn().await;
    }
    let Position { catalog, time, .. } = world.head().await;
    let tables = vec![catalog.get("parcels").unwrap().as_table().unwrap().id];
    let replay = world.writer.replay(tables).await.unwrap();
    let view = catalog.require_materialized_view("loads").unwrap();
    let queries = [(view.id, view.relation.clone())].into();
    let memory = deltaflow_dataflow::MemoryBudget::new(256 << 20, world.directory.path().into());
    let store = crate::RowStore::new(&memory);
    let holders = std::cell::Cell::new(0);
    let report = |_| holders.set(Arc::strong_count(&memory));
    let idle_holders = Arc::strong_count(&memory);
    crate::recompute(replay, catalog, queries, time, &store, report).await.unwrap();
    assert!(holders.get() > idle_holders, "the engine has a budget of its own");
}

#[tokio::test(flavor = "multi_thread")]
async fn errors_that_pile_up_over_many_ticks_and_a_restart_suspend_their_view_but_repeated_ones_do_not() {
    let mut world = TestWorld::new().await;
    // The 300 parcels of a round raise 10 MB of errors, so two rounds are within the limit and four are not.
    let view = |name: &str, number: &str| {
        let text = format!("{number} || '-' || n || repeat('x', 20)");
        format!("CREATE MATERIALIZED VIEW {name} AS SELECT sum(({text})::int) FROM parcels, generate_series(1, 330) n")
    };
    world.define(&view("different", "id")).await;
    world.define(&view("repeated", "id / 7 % 300")).await;
    let mut stamp = CommitTime::default();
    for _ in 0..2 {
        let replicas = start(&world, "replica", 2);
        let different = world.view(&replicas, "different").await.unwrap();
        assert!(with_timeout(different.reach(stamp)).await.is_ok());
        world.churn().await;
        stamp = world.churn().await;
        if let Err(refusal) = with_timeout(different.reach(stamp)).await {
            assert!(refusal.message.contains("different errors"), "{refusal:?}");
            let repeated = world.view(&replicas, "repeated").await.unwrap();
            return assert!(with_timeout(repeated.reach(stamp)).await.is_ok());
        }
        world.checkpointed("replica", stamp).await;
    }
    panic!("the view was not suspended");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_that_the_log_has_left_behind_is_passed_over_for_the_tables() {
    let mut world = TestWorld::hurried().await;
    let replicas = start(&world, "replica", 2);
    let stamp = Auditor::open(&world, &replicas).await.audit(&mut world).await;
    world.checkpointed("replica", stamp).await;
    drop(replicas);
    let left_at = world.head().await;
    until(async || {
        world.churn().await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        world.log.contains(&left_at).await.is_err()
    })
    .await;

    let stamp = world.churn().await;
    let replicas = start(&world, "replica", 2);
    let loads = world.view(&replicas, "loads").await.unwrap();
    let content = with_timeout(loads.read_as_of(stamp)).await.unwrap();
    assert_eq!(add(RowCounts::new(), &content.rows), world.loads_at(stamp));
    Auditor::open(&world, &replicas).await.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_explodes_is_refused_and_a_view_that_the_disk_cannot_take_is_suspended() {
    const TRIPLES: &str = "SELECT a.id AS a, b.id AS b, c.id AS c FROM parcels a, parcels b, parcels c";
    let mut world = TestWorld::new().await;
    let replicas = start(&world, "replica", 2);
    let mut auditor = Auditor::open(&world, &replicas).await;
    let stamp = auditor.audit(&mut world).await;
    assert_eq!(with_timeout(replicas.query(world.bind(TRIPLES), stamp, None)).await.unwrap_err().code, Code::TooLarge);

    drop(replicas);
    let data = world.directory.path().join("diskless");
    let host = Host::new(world.log.clone(), world.sequencer.link(), &data, 128 << 20);
    std::fs::remove_dir(data.join("spill")).unwrap();
    let replicas = Replicas::local(host, 2);
    let mut auditor = Auditor::open(&world, &replicas).await;
    world.define(&format!("CREATE MATERIALIZED VIEW triples AS {TRIPLES}")).await;
    let triples = world.view(&replicas, "triples").await.unwrap();
    let refusal = with_timeout(triples.read(stamp)).await.unwrap_err();
    assert_eq!(refusal.code, Code::ViewSuspended);
    assert!(refusal.message.contains("the disk has no room"), "{refusal}");
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_checkpoints_fail_does_not_keep_the_log_from_being_trimmed() {
    let mut world = TestWorld::hurried().await;
    let _replicas = start(&world, "replica", 1);
    let stamp = world.churn().await;
    world.checkpointed("replica", stamp).await;

    // With a file in the place of their folder, checkpoints fail as they would on a full disk.
    let folder = world.checkpoints("replica");
    for attempt in 0.. {
        fs::rename(&folder, folder.with_extension(attempt.to_string())).unwrap();
        if fs::write(&folder, "").is_ok() {
            break;
        }
    }
    world.churn().await;
    let after_failure = world.writer.latest();
    while world.log.contains(&after_failure).await.is_ok() {
        let kept_for = world.writer.latest().running - after_failure.running;
        assert!(kept_for < Duration::from_secs(300), "the log is still kept for the last checkpoint");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_makes_the_planner_panic_is_suspended_and_the_replica_carries_on() {
    let mut world = TestWorld::new().await;
    let replicas = start(&world, "replica", 2);
    let mut auditor = Auditor::open(&world, &replicas).await;

    // The binder never makes a view that reads a column which its table lacks.
    let catalog = world.head().await.catalog;
    let script = deltaflow_sql::parse("CREATE MATERIALIZED VIEW broken AS SELECT hub FROM parcels").unwrap();
    let Statement::Define { mut edits, .. } = script[0].bind(&catalog, &[], CommitTime(0)).unwrap() else { panic!() };
    let Some(Edit::Create(deltaflow_catalog::Item::View(view))) = edits.first_mut() else { panic!() };
    let view = Arc::make_mut(view);
    let id = view.id;
    let missing = deltaflow_scalar::Expr::Column(99, deltaflow_model::Type::Int8);
    view.relation = view.relation.clone().project(vec![missing]);
    world.change(CatalogChange { version: catalog.version(), edits }).await;

    until(async || world.writer.latest().catalog.suspension(id).is_some()).await;
    assert!(world.writer.latest().catalog.suspension(id).unwrap().contains("a bug to report"));
    let stamp = auditor.audit(&mut world).await;
    world.checkpointed("replica", stamp).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoints_go_on_during_a_backfill_and_a_restart_halfway_resumes_it() {
    let mut world = TestWorld::new().await;
    let replicas = start(&world, "replica", 2);
    for _ in 0..8 {
        world.churn().await;
    }

    // Double the work until the backfill outlasts a few checkpoints, whatever the speed of the machine.
    let mut copies = 200;
    let (name, rows_read) = loop {
        let name = format!("slow_{copies}");
        let id = world.define_in_slices(&slow_loads(&name, copies)).await;
        let rows_read = async || {
            let workers = replicas.stats().await.into_iter().flat_map(|stats| stats.workers);
            workers.flat_map(|worker| worker.backfills).map(|(_, stats)| stats.rows_read).max().unwrap_or(0)
        };
        let is_backfilling = || world.writer.latest().catalog.is_backfilling(id);
        until(async || rows_read().await > 0 || !is_backfilling()).await;
        let rows_read = rows_read().await;
        world.checkpointed("replica", world.head().await.time).await;
        if rows_read > 0 && is_backfilling() {
            break (name, rows_read);
        }
        world.define(&format!("DROP MATERIALIZED VIEW {name}")).await;
        copies *= 2;
        assert!(copies < 100_000, "checkpoints wait for the backfill");
    };
    let mut auditor = Auditor::open(&world, &replicas).await;
    let halfway = auditor.audit(&mut world).await;
    drop(replicas);
    copy_folder(&world.checkpoints("replica"), &world.checkpoints("again"));

    // The old view has kept its history, and the new one goes on from where it was.
    let replicas = start(&world, "again", 2);
    auditor.resume(&world, &replicas).await;
    let slow = world.view(&replicas, &name).await.unwrap();
    until(async || {
        let workers = replicas.stats().await.into_iter().flat_map(|stats| stats.workers);
        let resumed = workers.flat_map(|worker| worker.backfills).map(|(_, stats)| stats.rows_resumed).max();
        assert!(resumed.is_none_or(|resumed| resumed > 0), "{rows_read} rows had been read before the restart");
        resumed.is_some() || slow.complete().is_some()
    })
    .await;
    let content = with_timeout(slow.read(halfway)).await.unwrap();
    assert_eq!(add(RowCounts::new(), &content.rows), world.loads_at(halfway));
    let stamp = auditor.audit(&mut world).await;
    let content = with_timeout(slow.read(stamp)).await.unwrap();
    assert_eq!(add(RowCounts::new(), &content.rows), world.loads_at(stamp));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_has_no_past_at_the_times_at_which_its_two_plans_were_not_compared() {
    let mut world = TestWorld::new().await;
    let change = async |world: &TestWorld, edits| {
        world.change(CatalogChange { version: world.writer.latest().catalog.version(), edits }).await
    };
    let loads = world.writer.latest().catalog.require_materialized_view("loads").unwrap().id;
    let from = change(&world, vec![Edit::BeginReplan(vec![loads])]).await.time;
    let through = world.churn().await;
    let uncompared = world.churn().await;
    let head = change(&world, vec![Edit::FinishReplan, Edit::PlansAgreed { from, through }]).await;

    let is_allowed = |time| head.check_view_had_name("loads", time).is_ok();
    assert_eq!([from, through, uncompared, head.time].map(is_allowed), [true, true, false, true]);
    head.check_no_view_lost(None, from).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_has_no_index_for_lookups_while_a_replay_leaves_out_its_purged_rows() {
    let world = TestWorld::new().await;
    let before = world.writer.latest().catalog;
    world.define("PURGE REBUILD FROM parcels WHERE id = 1").await;
    let head = world.writer.latest().catalog;

    let mut planner = deltaflow_plan::Planner::default();
    planner.follow(&before.surviving_in(&head).unwrap());
    assert!(planner.everything().indexes.unwrap().is_empty());
    assert_eq!(planner.follow(&head).indexes.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_is_not_run_by_a_retention_that_has_been_altered_since_it_was_bound() {
    let world = TestWorld::new().await;
    world.define("CREATE TABLE scans (at timestamptz NOT NULL) WITH (event_time = 'at', retention = '1 hour')").await;
    let replicas = start(&world, "a", 1);
    let relation = world.bind("SELECT count(*) FROM scans");
    let altered = world.define("ALTER TABLE scans SET (retention = '2 hours')").await;
    let refusal = with_timeout(replicas.query(relation, altered, None)).await.unwrap_err();
    assert_eq!(refusal.code, Code::UndefinedTable);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_starts_from_the_tables_stops_a_live_query_that_never_catches_up() {
    /// A clock that is ahead by some hours.
    struct Ahead(AtomicU32);
    impl Clock for Ahead {
        fn now(&self) -> Option<CommitTime> {
            Some(SystemClock.now()?.saturating_add(self.0.load(Ordering::Relaxed) * Duration::from_secs(3600)))
        }
    }

    let clock = Arc::new(Ahead(0.into()));
    let mut world = TestWorld::by(clock.clone()).await;
    let catalog = world.head().await.catalog;
    let slow =
        "SELECT count(*) FROM parcels a, parcels b, parcels c WHERE md5(repeat((a.id + b.id + c.id)::text, 6000)) = ''";
    let query = deltaflow_sql::bind_live_query(slow, &[], ADMIN, &catalog).unwrap();
    let live = query.view.id;
    world.change(CatalogChange { version: catalog.version(), edits: vec![Edit::AddLiveQuery(query.into())] }).await;
    world.churn().await;
    world.churn().await;

    let replicas = start(&world, "replica", 1);
    Auditor::open(&world, &replicas).await.audit(&mut world).await;
    let reason = || world.writer.latest().catalog.suspension(live).map(str::to_owned);
    let hours_pass = async {
        loop {
            tokio::time::sleep(Duration::from_secs(2)).await;
            clock.0.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_secs(30)).await;
        }
    };
    tokio::select! {
        () = hours_pass => {}
        () = until(async || reason().is_some()) => {}
    }
    assert_eq!(reason().unwrap(), "it keeps falling behind");
    world.checkpointed("replica", world.head().await.time).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_whose_rows_the_disk_has_lost_is_not_suspended_but_restored() {
    let mut world = TestWorld::new().await;
    let replicas = start(&world, "replica", 2);
    Auditor::open(&world, &replicas).await.audit(&mut world).await;
    let lost = world.view(&replicas, "loads").await.unwrap();
    assert_eq!(lost.fail(deltaflow_dataflow::RowStore::READ_FAILED).code, Code::Unavailable);

    until(async || world.view(&replicas, "loads").await.unwrap().complete().is_some()).await;
    Auditor::open(&world, &replicas).await.audit(&mut world).await;
    assert_eq!(world.head().await.catalog.suspension(lost.id()), None);
}
