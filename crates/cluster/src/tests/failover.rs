//! Tests workers that talk over real sockets, each on its own runtime so that it can be killed or frozen alone.

mod erasure;
mod illness;
mod lagging_views;
mod purges;
mod shortcut;
mod slow_reads;

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::sync::mpsc;

use deltaflow_catalog::ADMIN;
use deltaflow_dataflow::ChangeSet;
use deltaflow_wire::ClusterId;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use super::*;
use crate::checkpoint::CheckpointFolder;
use crate::protocol::{WorkerRequest, WorkerResponse, WorkerStatus};
use crate::replica::Replica;
use crate::{ClusterWorker, Listeners, Sharding, Topology, WorkerAddress};

/// A top-k that takes some seconds for 300 parcels. It makes too few rows to be suspended, however busy the machine is.
const SLOW_TOP: &str =
    "SELECT a.id, b.id AS other FROM parcels a JOIN parcels b ON md5(repeat((a.id + b.id)::text, 6000)) <> ''
     ORDER BY 1, 2 LIMIT 3";

struct Cluster {
    topology: watch::Sender<Topology>,
    /// The listeners stay open throughout, so that no other test takes a dead worker's ports.
    ports: Vec<[TcpListener; 2]>,
    nodes: Vec<Option<TestNode>>,
    gateway_data: TempDir,
}

struct TestNode {
    worker: ClusterWorker,
    runtime: Option<Runtime>,
}

impl Cluster {
    async fn start(world: &TestWorld, workers: usize, processes_per_replica: usize) -> Self {
        Self::sharding(world, Sharding::WHOLE, workers, processes_per_replica).await
    }

    /// Waits until worker `index` says that it has not caught up, for a reason that has these words.
    async fn complains(&self, index: usize, words: &str) {
        let worker = &self.nodes[index].as_ref().unwrap().worker;
        until(async || worker.caught_up().await.is_err_and(|why_not| why_not.contains(words))).await;
    }

    async fn sharding(world: &TestWorld, sharding: Sharding, workers: usize, processes_per_replica: usize) -> Self {
        Self::pool(world, 0, sharding, workers, processes_per_replica).await
    }

    /// Starts a pool whose first worker has the number `pool`. Only pool 0 serves at first.
    async fn pool(
        world: &TestWorld,
        pool: usize,
        sharding: Sharding,
        workers: usize,
        processes_per_replica: usize,
    ) -> Self {
        let ports: Vec<_> = (0..workers).map(|_| [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap())).collect();
        let address = |(index, ports): (usize, &[TcpListener; 2])| {
            let [control, exchange] = ports.each_ref().map(|port| port.local_addr().unwrap().to_string());
            WorkerAddress { name: format!("worker-{}", pool + index), machine: "here".into(), control, exchange }
        };
        let topology = watch::Sender::new(Topology {
            cluster: ClusterId::named("test"),
            pool,
            is_serving: pool == 0,
            sharding,
            workers: ports.iter().enumerate().map(address).collect(),
            zones: Vec::new(),
            draining: 0,
            processes_per_replica,
            threads: 2,
            memory_bytes: MEMORY_BYTES,
        });
        let mut cluster = Self {
            topology,
            ports,
            nodes: (0..workers).map(|_| None).collect(),
            gateway_data: TempDir::new().unwrap(),
        };
        (0..workers).for_each(|index| cluster.revive(world, index));
        cluster.whole().await;
        cluster
    }

    fn revive(&mut self, world: &TestWorld, index: usize) {
        let host = world.host(&self.topology.borrow().workers[index].name);
        self.revive_on(host, index);
    }

    /// Gives the worker an empty folder for its checkpoints. Removing the old one would not do, since a save that was under
    /// way outlives a kill here, and makes the folder again.
    fn revive_without_checkpoints(&mut self, world: &TestWorld, index: usize) {
        let name = self.topology.borrow().workers[index].name.clone();
        let mut host = world.host(&name);
        host.folder = CheckpointFolder::new(world.checkpoints(&name).with_extension("new"));
        self.revive_on(host, index);
    }

    fn revive_on(&mut self, host: Host, index: usize) {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let _inside = runtime.enter();
        let [control, exchange] = self.ports[index].each_ref().map(|port| {
            port.set_nonblocking(true).unwrap();
            tokio::net::TcpListener::from_std(port.try_clone().unwrap()).unwrap()
        });
        let worker = ClusterWorker::start(host, self.topology.subscribe(), index, Listeners { control, exchange });
        self.nodes[index] = Some(TestNode { worker, runtime: Some(runtime) });
    }

    fn gateway(&self) -> Replicas {
        Replicas::remote(watch::channel(vec![self.topology.borrow().clone()]).1, self.gateway_data.path(), MEMORY_BYTES)
    }

    fn kill(&mut self, index: usize) {
        self.nodes[index] = None;
    }

    /// Blocks the worker's runtime until the result is dropped.
    fn freeze(&self, index: usize) -> mpsc::Sender<()> {
        let (thaw, thawed) = mpsc::channel();
        self.nodes[index].as_ref().unwrap().runtime.as_ref().unwrap().spawn(async move { thawed.recv() });
        thaw
    }

    /// Waits until every living worker finds two replicas caught up.
    async fn whole(&self) {
        for node in self.nodes.iter().flatten() {
            until(async || node.worker.caught_up().await.is_ok()).await;
        }
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

/// Waits until exactly so many workers are in replicas, none of them `absent`, and returns their indices.
async fn at_work(gateway: &Replicas, count: usize, absent: Option<usize>) -> Vec<usize> {
    let mut workers = Vec::new();
    until(async || {
        let running = gateway.stats().await.into_iter().filter(|stats| !stats.workers.is_empty());
        workers = running.map(|stats| stats.node["worker-".len()..].parse().unwrap()).collect();
        workers.len() == count && absent.is_none_or(|absent| !workers.contains(&absent))
    })
    .await;
    workers
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_never_notices_each_worker_dying_in_turn_and_returning_with_an_empty_disk() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 4, 2).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    for victim in 0..4 {
        auditor.audit(&mut world).await;
        cluster.kill(victim);
        let stamp = auditor.audit(&mut world).await;
        let relation = world.bind("SELECT hub, count(id) FROM parcels GROUP BY hub");
        let mut answer = None;
        until(async || {
            answer = gateway.query(relation.clone(), stamp, None).await.ok();
            answer.is_some()
        })
        .await;
        assert_eq!(add(RowCounts::new(), &answer.unwrap().rows), world.loads_at(stamp));

        std::fs::remove_dir_all(world.directory.path().join(format!("worker-{victim}"))).ok();
        cluster.revive(&world, victim);
        cluster.whole().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_answer_reaches_a_gateway_in_blocks_and_is_never_cut_short() {
    let mut world = TestWorld::new().await;
    let cluster = Cluster::start(&world, 2, 1).await;
    let stamp = world.churn().await;
    let relation = world.bind("SELECT n, -n FROM generate_series(1, 200000) n");
    let gateway = cluster.gateway();
    let mut answer = None;
    until(async || {
        answer = gateway.query(relation.clone(), stamp, None).await.ok();
        answer.is_some()
    })
    .await;
    let rows = answer.unwrap().rows;
    assert!(rows.is_large());
    let received = add(RowCounts::new(), &rows).into_iter().map(|(row, copies)| (row[0], row[1], copies));
    itertools::assert_equal(received, (1..=200_000).map(|n| (n, -n, 1)));

    // Another worker has none of these rows, like one that has restarted.
    let topology = cluster.topology.borrow().clone();
    let [worker, other] = [0, 1].map(|index| topology.workers[index].client(topology.cluster));
    let request = WorkerRequest::Query { relation, at_least: stamp, max_bytes: None };
    until(async || {
        let Ok(WorkerResponse::LargeAnswer(answer)) = worker.call(&request).await else { return false };
        assert!(answer.fetch(&other, gateway.row_store()).await.is_none());
        true
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_takes_the_place_of_a_frozen_worker_and_the_two_do_not_both_stay() {
    for (workers, processes) in [(3, 1), (5, 2)] {
        let mut world = TestWorld::new().await;
        let cluster = Cluster::start(&world, workers, processes).await;
        let gateway = cluster.gateway();
        let mut auditor = Auditor::open(&world, &gateway).await;
        let victim = at_work(&gateway, 2 * processes, None).await[1];

        let frozen = cluster.freeze(victim);
        auditor.audit(&mut world).await;
        at_work(&gateway, 2 * processes, Some(victim)).await;
        auditor.audit(&mut world).await;

        drop(frozen);
        cluster.whole().await;
        at_work(&gateway, 2 * processes, None).await;
        auditor.audit(&mut world).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_beside_the_other_replica_stands_in_for_a_lost_zone_until_that_is_back() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 3, 1).await;
    cluster.topology.send_modify(|topology| topology.zones = ["a", "b", "b"].map(String::from).into());
    cluster.whole().await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    let other = at_work(&gateway, 2, None).await[1];

    cluster.kill(0);
    at_work(&gateway, 2, Some(0)).await;
    auditor.check_during(&world, cluster.whole()).await;
    cluster.kill(other);
    auditor.audit(&mut world).await;
    cluster.revive(&world, other);
    auditor.check_during(&world, cluster.whole()).await;

    cluster.revive_without_checkpoints(&world, 0);
    auditor.check_during(&world, cluster.whole()).await;
    assert!(at_work(&gateway, 2, None).await.contains(&0));
    (1..3).for_each(|index| cluster.kill(index));
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_resumes_on_a_new_gateway_after_every_worker_has_died() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 4, 2).await;
    let mut auditor = Auditor::open(&world, &cluster.gateway()).await;
    let stamp = world.churn().await;
    for index in 0..4 {
        world.checkpointed(&format!("worker-{index}"), stamp).await;
    }
    (0..4).for_each(|index| cluster.kill(index));
    world.churn().await;

    (0..4).rev().for_each(|index| cluster.revive(&world, index));
    let gateway = cluster.gateway();
    auditor.resume(&world, &gateway).await;
    auditor.audit(&mut world).await;
    until(async || gateway.is_ready()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_with_an_empty_disk_starts_from_the_other_replicas_checkpoint() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    let stamp = world.churn().await;
    cluster.kill(1);
    world.checkpointed("worker-0", stamp).await;
    std::fs::remove_dir_all(world.directory.path().join("worker-1")).ok();

    cluster.revive(&world, 1);
    let gateway = cluster.gateway();
    assert_eq!(work_done(&gateway, "worker-1").await, 0);
    cluster.kill(0);
    Auditor::open(&world, &gateway).await.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_too_large_for_one_message_reaches_a_gateway_whole() {
    let mut world = TestWorld::new().await;
    world.churn().await;
    let wide = "SELECT a.id * 1000003 * b.id AS a, a.id AS b, b.id * 999983 AS c FROM parcels a, parcels b";
    world.define(&format!("CREATE MATERIALIZED VIEW wide AS {wide}")).await;
    let cluster = Cluster::start(&world, 2, 1).await;
    world.churn().await;
    let stamp = world.churn().await;
    let gateway = cluster.gateway();
    let content = with_timeout(world.view(&gateway, "wide").await.unwrap().read(stamp)).await.unwrap();
    assert_eq!(content.rows.to_chunk().len(), world.truth[&stamp].len().pow(2));
}

/// The view is fifty times the memory budget, so it is on disk in the workers and the gateway, and in checkpoints.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_view_stays_right_while_it_changes_throughout_and_its_replicas_die_in_turn() {
    const COPIES: i64 = 400;
    let mut world = TestWorld::new().await;
    world.churn().await;
    world.churn().await;
    let large = format!(
        "SELECT id, n * 1000003 * id AS scattered, (SELECT sum(hub)::bigint FROM parcels) AS total
         FROM parcels, generate_series(1, {COPIES}) n WHERE id > 0"
    );
    world.define(&format!("CREATE MATERIALIZED VIEW large AS {large}")).await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    let gateway = cluster.gateway();
    let view = world.view(&gateway, "large").await.unwrap();
    let mut subscription = with_timeout(FeedSubscription::open(vec![view.clone()], CommitTime(0))).await.unwrap();
    let mut checksum = view.read_as_of(subscription.position()).await.unwrap().rows.checksum();

    for victim in [0, 1, 0] {
        world.checkpointed(&format!("worker-{victim}"), subscription.position()).await;
        let stamp = world.churn().await;
        tokio::time::sleep(Duration::from_millis(100 * world.truth.len() as u64)).await;
        cluster.kill(victim);
        while subscription.position() < stamp {
            let updates = with_timeout(subscription.next()).await.unwrap().updates;
            let chunks = updates.iter().flat_map(|(_, update)| update.changes().rows.stream());
            checksum = chunks.map(|rows| rows.checksum()).fold(checksum, u64::wrapping_add);
        }
        let parcels = &world.truth[&stamp];
        let total = parcels.values().sum();
        let rows = parcels
            .keys()
            .filter(|&&id| id > 0)
            .flat_map(|&id| (1..=COPIES).map(move |n| [id, n * 1000003 * id, total]));
        let expected = Chunk::from_rows(&[Layout::Word; 3], rows.map(|row| (row.map(Value::Word), 1)));
        assert_eq!(checksum, expected.checksum());
        assert!(view.read(stamp).await.unwrap().rows.to_chunk().diffs().len() == expected.len());
        assert!(gateway.row_store().resident_bytes() <= MEMORY_BYTES);
        cluster.revive(&world, victim);
        cluster.whole().await;
    }
    // Both replicas have now been restored from checkpoints, and a new gateway gets the view from what they loaded.
    let later = cluster.gateway();
    let content = with_timeout(world.view(&later, "large").await.unwrap().read(subscription.position())).await;
    assert_eq!(content.unwrap().rows.to_chunk().checksum(), checksum);
}

/// In the first round the log still has the tables that the replicas' build began from, and in the second it does not.
#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_loses_every_checkpoint_has_all_replicas_start_again_and_a_subscription_only_pauses() {
    let mut world = TestWorld::hurried().await;
    let mut cluster = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    for (shard, has_aged) in [([0, 2], false), ([1, 3], true)] {
        let stamp = auditor.audit(&mut world).await;
        let base = world.head().await.catalog.build(0).base;
        until(async || {
            auditor.audit(&mut world).await;
            !has_aged || world.log.base_at(base).await.unwrap().is_none()
        })
        .await;
        for worker in shard {
            auditor.check_during(&world, world.checkpointed(&format!("worker-{worker}"), stamp)).await;
        }
        shard.into_iter().for_each(|worker| cluster.kill(worker));
        // If the machine stalls now, the log refuses input until the shard is back. The next audit then resends the batch.
        if let Err(refusal) = auditor.read_during(with_timeout(world.try_churn())).await {
            assert!(matches!(refusal.code, Code::Overloaded | Code::Unavailable), "{refusal}");
        }
        shard.into_iter().for_each(|worker| cluster.revive_without_checkpoints(&world, worker));
        auditor.audit(&mut world).await;
        auditor.check_during(&world, cluster.whole()).await;
    }
    assert!(world.head().await.catalog.build(0).base > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_outlasts_a_shard_that_is_down_for_over_a_minute_and_returns_without_checkpoints() {
    let mut world = TestWorld::hurried().await;
    let sharding = Sharding { leaves: 2, root_shards: 0 };
    let mut cluster = Cluster::sharding(&world, sharding, 4, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    let stamp = auditor.audit(&mut world).await;
    let owner = sharding.owner_of(world.view(&gateway, "loads").await.unwrap().id());
    let lost = [1 - owner, 3 - owner];
    lost.into_iter().for_each(|worker| cluster.kill(worker));
    // The first build cannot be joined again, as it cannot once the lost shard has saved checkpoints.
    for node in cluster.nodes.iter().flatten() {
        node.worker.exchange().inspect(|exchange| exchange.release(1 - owner, stamp));
    }

    let stopped = world.head().await;
    while world.log.base().await.map_or(true, |base| base.position.time <= stopped.time) {
        assert!(world.writer.latest().running - stopped.running < Duration::from_mins(9), "the log is compacted");
        auditor.read_during(tokio::time::sleep(Duration::from_millis(100))).await;
    }
    lost.into_iter().for_each(|worker| cluster.revive_without_checkpoints(&world, worker));
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_outlasts_the_only_shard_when_that_returns_late_and_without_checkpoints() {
    let mut world = TestWorld::hurried().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    auditor.audit(&mut world).await;
    (0..2).for_each(|worker| cluster.kill(worker));

    let stopped = world.head().await;
    while world.log.base().await.map_or(true, |base| base.position.time <= stopped.time) {
        assert!(world.writer.latest().running - stopped.running < Duration::from_mins(9), "the log is compacted");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    (0..2).for_each(|worker| cluster.revive_without_checkpoints(&world, worker));
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_has_lost_its_state_expects_no_messages_from_a_worker_that_waits_for_a_checkpoint() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 1).await;
    (0..4).for_each(|index| cluster.kill(index));
    // With a file in place of each checkpoint folder, every shard has one replica, and a worker that waits for it.
    for folder in (0..4).map(|index| world.checkpoints(&format!("worker-{index}"))) {
        until(async || std::fs::remove_dir_all(&folder).and_then(|()| std::fs::write(&folder, "")).is_ok()).await;
    }
    [0, 2].into_iter().for_each(|index| cluster.revive(&world, index));

    // Shard 0 has released messages, as it would have if shard 1 had saved checkpoints before it lost them.
    let worker = &cluster.nodes[0].as_ref().unwrap().worker;
    until(async || worker.health().lock().lag.is_some()).await;
    worker.exchange().unwrap().release(1, world.head().await.time);
    cluster.revive(&world, 1);
    let gateway = cluster.gateway();
    Auditor::open(&world, &gateway).await.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_has_not_caught_up_while_a_worker_is_dead_or_has_no_checkpoint_and_says_which() {
    let world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    cluster.kill(1);
    cluster.complains(0, "no answer from worker-1").await;

    // With a file in place of its checkpoint folder, the worker restores from the other replica and then fails to save.
    let folder = world.checkpoints("worker-1");
    until(async || std::fs::remove_dir_all(&folder).and_then(|()| std::fs::write(&folder, "")).is_ok()).await;
    cluster.revive(&world, 1);
    for index in 0..2 {
        cluster.complains(index, "worker-1 cannot save its checkpoints").await;
    }
    let gateway = cluster.gateway();
    let is_shown = |it: &crate::ProcessStats| it.node == "worker-1" && !it.is_in_order && it.checkpoint_age.is_none();
    until(async || gateway.stats().await.iter().any(is_shown)).await;

    std::fs::remove_file(&folder).unwrap();
    cluster.whole().await;
    assert!(!world.host("worker-1").folder.parts().await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_keeps_its_last_complete_checkpoint_while_one_of_its_processes_saves_no_part() {
    let world = TestWorld::new().await;
    let cluster = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 2).await;
    let [leader, member] = ["worker-0", "worker-2"];
    let checkpoints = async |name| {
        BTreeSet::from_iter(world.host(name).folder.parts().await.into_iter().map(|part| part.checkpoint.time))
    };
    for (failing, sound) in [(member, leader), (leader, member)] {
        world.checkpointed(failing, world.head().await.time).await;
        // With a file in place of its checkpoint folder, the process fails to save.
        let aside = world.checkpoints("aside");
        std::fs::create_dir_all(aside.parent().unwrap()).unwrap();
        std::fs::write(&aside, "").unwrap();
        let swap = || renameat_with(CWD, world.checkpoints(failing), CWD, &aside, RenameFlags::EXCHANGE).unwrap();
        swap();
        for _ in 0..3 {
            let now = world.head().await.time;
            until(async || checkpoints(sound).await.last() > Some(&now)).await;
        }

        let complete = &checkpoints("aside").await & &checkpoints(sound).await;
        let exchange = cluster.nodes[0].as_ref().unwrap().worker.exchange().unwrap();
        let released = exchange.saved(exchange.build().await);
        assert!(complete.last() >= Some(&released), "{complete:?} are complete, and {released} counts as saved");
        swap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_one_replica_fails_is_served_by_the_other_and_is_suspended_only_when_both_do() {
    let mut world = TestWorld::new().await;
    let cluster = Cluster::start(&world, 2, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    let loads = world.view(&gateway, "loads").await.unwrap();
    let worker = |index: usize| &cluster.nodes[index].as_ref().unwrap().worker;
    let fail_on = |index| worker(index).feed().unwrap().listing().views[&loads.id()].fail("its memory is faulty");

    fail_on(0);
    until(async || worker(1).caught_up().await.is_err()).await;
    until(async || {
        auditor.audit(&mut world).await;
        worker(0).feed().is_none()
    })
    .await;
    cluster.whole().await;
    auditor.audit(&mut world).await;
    assert_eq!(world.head().await.catalog.suspension(loads.id()), None);

    fail_on(0);
    fail_on(1);
    let ending = with_timeout(loads.reach(CommitTime::END)).await.unwrap_err();
    assert!(ending.message.contains("is suspended") && ending.message.contains("its memory is faulty"), "{ending}");
    world.define("ALTER MATERIALIZED VIEW loads RESUME").await;
    Auditor::open(&world, &gateway).await.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_of_a_new_pool_refuses_the_checkpoints_that_an_old_pool_left_in_its_folder() {
    let mut world = TestWorld::new().await;
    let mut old = Cluster::start(&world, 2, 1).await;
    let stamp = world.churn().await;
    world.checkpointed("worker-1", stamp).await;
    old.kill(1);
    let restore_in = async |pool| {
        let topology = watch::channel(Topology { pool, ..old.topology.borrow().clone() }).1;
        let host = world.host("worker-1").at(Default::default(), topology);
        let checkpoint = host.folder.parts().await.into_iter().map(|part| part.checkpoint).max().unwrap();
        let health = Default::default();
        let writer = || world.writer.clone();
        crate::replica::restore(&host, checkpoint, checkpoint.by, 0, &health, writer, async |_| Ok(None))
            .await
            .map(drop)
    };
    until(async || restore_in(0).await.is_ok()).await;
    assert!(restore_in(1).await.is_err_and(|error| error.to_string().contains("another pool")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_pool_suspends_no_view_and_once_it_serves_a_subscriber_goes_on() {
    let mut world = TestWorld::new().await;
    let old = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 1).await;
    let pools = watch::Sender::new(vec![old.topology.borrow().clone()]);
    let gateway = Replicas::remote(pools.subscribe(), &world.directory.path().join("gateway"), MEMORY_BYTES);
    let mut auditor = Auditor::open(&world, &gateway).await;
    let loads = world.view(&gateway, "loads").await.unwrap().id();
    auditor.audit(&mut world).await;

    let mut new = Cluster::pool(&world, 4, Sharding::WHOLE, 2, 1).await;
    pools.send_modify(|pools| pools.push(new.topology.borrow().clone()));
    for node in new.nodes.iter().flatten() {
        node.worker.feed().unwrap().listing().views[&loads].fail("its memory is faulty");
    }
    new.complains(0, "its memory is faulty").await;
    // A serving pool would have suspended the view by now.
    tokio::time::sleep(Duration::from_secs(3)).await;
    auditor.audit(&mut world).await;

    for index in 0..2 {
        new.kill(index);
        new.revive(&world, index);
    }
    new.whole().await;
    new.topology.send_modify(|topology| topology.is_serving = true);
    pools.send_modify(|pools| pools.iter_mut().for_each(|pool| pool.is_serving ^= true));
    until(async || gateway.sharding() == Sharding::WHOLE && gateway.is_ready()).await;
    pools.send_modify(|pools| drop(pools.remove(0)));
    drop(old);
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_pool_waits_for_a_view_that_lags_and_names_it_but_never_for_a_live_query() {
    let world = TestWorld::new().await;
    let catalog = world.head().await.catalog;
    let loads = catalog.get("loads").unwrap().as_view().unwrap().id;
    let query = deltaflow_sql::bind_live_query("SELECT count(*) FROM parcels", &[], ADMIN, &catalog).unwrap();
    let live = query.view.id;
    world.change(CatalogChange { version: catalog.version(), edits: vec![Edit::AddLiveQuery(query.into())] }).await;
    let pool = Cluster::pool(&world, 2, Sharding::WHOLE, 2, 1).await;

    // A replica with the readings of a real one is given a feed in which the test decides how far each view has got.
    let real = pool.nodes[0].as_ref().unwrap().worker.feed().unwrap();
    let readings = pool.nodes[0].as_ref().unwrap().worker.health();
    let why_not_fresh = |late: ViewId| {
        let (replica, _) = Replica::new(&world.host("drawn"), Default::default());
        replica.health.lock().lag = Some(Duration::ZERO);
        replica.health.lock().view_names = readings.lock().view_names.clone();
        replica.feed.list(CommitTime(9000), Some([(loads, None), (live, None)].into()));
        for (&id, view) in replica.feed.listing().views.iter() {
            let rows = RowSet::from(Chunk::from_rows(&[Layout::Word], [([Value::Word(0)], 1)]));
            view.begin(CommitTime(if id == late { 4000 } else { 9000 }), ChangeSet { rows, errors: Vec::new() });
        }
        replica.why_not_fresh()
    };
    assert_eq!(why_not_fresh(live), None);
    assert_eq!(why_not_fresh(loads).unwrap(), "is still 5.0s behind the log with the view \"loads\"");

    real.listing().views[&live].fail("its memory is faulty");
    pool.whole().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overflow_among_several_shards_suspends_its_view_and_no_other() {
    let mut world = TestWorld::new().await;
    let cluster = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    let joins = String::from_iter((1..9).map(|copy| format!(" CROSS JOIN parcels p{copy}")));
    world.define(&format!("CREATE MATERIALIZED VIEW tuples AS SELECT count(*) FROM parcels{joins}")).await;
    let tuples = world.view(&gateway, "tuples").await.unwrap();
    let stamp = auditor.audit(&mut world).await;
    let ending = with_timeout(tuples.read(stamp)).await.unwrap_err();
    assert!(ending.message.contains("is suspended") && ending.message.contains("out of range"), "{ending}");
    auditor.audit(&mut world).await;
    cluster.whole().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_catch_up_after_a_crash_and_the_loss_of_a_disk_although_one_view_lags() {
    let mut world = TestWorld::new().await;
    // The view has no work until there are parcels, and then has more than it can ever do.
    world
        .define(
            "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM parcels;
             CREATE MATERIALIZED VIEW highest AS SELECT max(id) FROM parcels;
             CREATE MATERIALIZED VIEW slow AS SELECT count(*) FROM parcels, generate_series(1, 100000) n
               WHERE md5(repeat((id + n)::text, 3000)) <> ''",
        )
        .await;
    let mut cluster = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    let stamp = auditor.audit(&mut world).await;

    (0..4).for_each(|worker| cluster.kill(worker));
    until(async || std::fs::remove_dir_all(world.checkpoints("worker-1")).is_ok()).await;
    (0..4).for_each(|worker| cluster.revive(&world, worker));
    cluster.whole().await;
    let slow = world.view(&gateway, "slow").await.unwrap();
    assert_eq!(world.head().await.catalog.suspension(slow.id()), None);
    assert!(slow.complete() < Some(stamp));
    auditor.audit(&mut world).await;
}

/// The view is created while the worker is down, and takes some seconds to compute.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_replica_has_not_caught_up_until_it_has_computed_the_views_that_the_other_serves() {
    let mut world = TestWorld::new().await;
    world.define("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM parcels").await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    let gateway = cluster.gateway();
    let stamp = world.churn().await;
    world.checkpointed("worker-1", stamp).await;
    cluster.kill(1);
    world.define(&format!("CREATE MATERIALIZED VIEW slow AS {SLOW_TOP}")).await;
    let slow = world.view(&gateway, "slow").await.unwrap();
    with_timeout(slow.reach(stamp)).await.unwrap();
    cluster.revive(&world, 1);
    cluster.whole().await;
    let feed = cluster.nodes[1].as_ref().unwrap().worker.feed().unwrap();
    assert!(feed.listing().views[&slow.id()].complete().is_some());
}

/// A replica of another size cannot use a checkpoint's state for a top-k, and so takes some seconds to compute it again.
#[tokio::test(flavor = "multi_thread")]
async fn old_replicas_make_way_only_once_the_new_one_has_computed_their_views() {
    let mut world = TestWorld::new().await;
    world.define("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM parcels").await;
    world.churn().await;
    let stamp = world.define(&format!("CREATE MATERIALIZED VIEW top AS {SLOW_TOP}")).await;
    let cluster = Cluster::start(&world, 4, 1).await;
    let gateway = cluster.gateway();
    let top = world.view(&gateway, "top").await.unwrap().id();
    for worker in at_work(&gateway, 2, None).await {
        world.checkpointed(&format!("worker-{worker}"), stamp).await;
    }
    let resized_at = world.head().await.time;
    cluster.topology.send_modify(|topology| topology.processes_per_replica = 2);

    // The old replicas go by the status of the new one.
    let workers = cluster.topology.borrow().workers.clone();
    let clients = Vec::from_iter(workers.iter().map(|worker| worker.client(ClusterId::named("test"))));
    until(async || {
        for (client, node) in clients.iter().zip(cluster.nodes.iter().flatten()) {
            if let Ok(WorkerResponse::Status(WorkerStatus::Leading { members, trails: Some(_), .. })) =
                client.call(&WorkerRequest::Status).await
                && members.len() == 2
            {
                assert!(node.worker.feed().unwrap().listing().views[&top].complete() > Some(resized_at));
                return true;
            }
        }
        false
    })
    .await;
}
