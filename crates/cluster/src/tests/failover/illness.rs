//! Tests workers that answer heartbeats and are of no use. Most are played by an impostor, which hangs on what it is not
//! told how to answer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use deltaflow_dataflow::RowStore;
use deltaflow_log::SequencerLink;
use deltaflow_model::Error;
use deltaflow_wire::Replies;
use futures::FutureExt;
use tokio::task::JoinSet;

use super::*;
use crate::protocol::WorkerProtocol;
use crate::replica::{Condition, failed_starts};

const TWO_SHARDS: Sharding = Sharding { leaves: 2, root_shards: 0 };
/// Nothing listens on this port, and the system never hands it out.
const NOWHERE: &str = "127.0.0.1:1";

impl Cluster {
    /// Serves requests for worker `index` at `port`, until the result is dropped.
    fn impostor<F: Future<Output = ()> + Send + 'static>(
        &self,
        index: usize,
        port: &TcpListener,
        handle: impl Fn(WorkerRequest, Replies<WorkerProtocol>) -> F + Clone + Send + Sync + 'static,
    ) -> JoinSet<()> {
        port.set_nonblocking(true).unwrap();
        let listener = tokio::net::TcpListener::from_std(port.try_clone().unwrap()).unwrap();
        let topology = self.topology.borrow();
        let id = topology.cluster.qualified(topology.workers[index].name.as_bytes());
        JoinSet::from_iter([deltaflow_wire::serve::<WorkerProtocol, _, _>(listener, id, handle)])
    }

    /// Replaces a worker by one that reports this `status`, and does nothing else.
    fn hang(&mut self, index: usize, status: WorkerStatus) -> JoinSet<()> {
        self.kill(index);
        self.impostor(index, &self.ports[index][0], move |request, replies| {
            let status = status.clone();
            async move {
                match request {
                    WorkerRequest::Status => drop(replies.send(&WorkerResponse::Status(status)).await),
                    _ => std::future::pending().await,
                }
            }
        })
    }

    /// Kills these workers and starts them again.
    fn restart(&mut self, world: &TestWorld, workers: impl Iterator<Item = usize> + Clone) {
        workers.clone().for_each(|index| self.kill(index));
        workers.for_each(|index| self.revive(world, index));
    }
}

async fn audit_through_new_gateway(world: &mut TestWorld, cluster: &Cluster) {
    let gateway = cluster.gateway();
    until(async || gateway.is_ready()).await;
    Auditor::open(world, &gateway).await.audit(world).await;
}

/// The gateway tries the first worker first, and the replicas ask it for its checkpoints.
#[tokio::test(flavor = "multi_thread")]
async fn replicas_start_and_a_gateway_finds_them_beside_a_worker_that_hangs() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 3, 1).await;
    let _hung = cluster.hang(0, WorkerStatus::Assisting);
    cluster.restart(&world, 1..3);
    audit_through_new_gateway(&mut world, &cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_worker_that_lets_its_turn_pass_is_passed_over() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 3, 2).await;
    let _hung = cluster.hang(0, WorkerStatus::Idle);
    cluster.restart(&world, 1..3);
    audit_through_new_gateway(&mut world, &cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_wait_for_the_checkpoint_of_one_that_is_stuck() {
    rebuild_beside(WorkerStatus::Leading { members: vec![0], trails: None, is_stuck: true }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_wait_for_the_checkpoint_of_one_that_is_slow_to_compute_its_views() {
    rebuild_beside(WorkerStatus::Leading { members: vec![0], trails: None, is_stuck: false }).await;
}

/// Starts a new build of two shards, whose views must come back although the first worker only ever reports `status`.
async fn rebuild_beside(status: WorkerStatus) {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::sharding(&world, TWO_SHARDS, 4, 1).await;
    let _hung = cluster.hang(0, status);
    let old = world.head().await.catalog.build(0);
    crate::replica::rebuild(&world.host("worker-0"), &world.writer, old).await.unwrap();
    let stamp = world.head().await.time;
    let folder = world.host("worker-2").folder;
    let before = folder.parts().await;
    until(async || {
        let is_new = |by| before.iter().all(|part| part.checkpoint.by != by);
        folder.parts().await.iter().any(|part| part.checkpoint.time > stamp && is_new(part.checkpoint.by))
    })
    .await;
    audit_through_new_gateway(&mut world, &cluster).await;
}

/// The second worker of shard 0 keeps saying that it waits for a checkpoint, as one does that cannot join the build.
#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_has_lost_its_state_asks_for_a_new_build_if_the_other_shards_second_worker_only_waits() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::sharding(&world, TWO_SHARDS, 4, 1).await;
    (1..4).for_each(|index| cluster.kill(index));
    let _waiting = cluster.impostor(2, &cluster.ports[2][0], async |request, replies| {
        let through = CommitTime::default();
        let report = WorkerResponse::Saved { through, caught_up: false, is_cut_off: false, awaits_checkpoint: true };
        while matches!(request, WorkerRequest::Collect { .. }) && replies.send(&report).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    cluster.nodes[0].as_ref().unwrap().worker.exchange().unwrap().release(1, world.head().await.time);
    let old = world.head().await.catalog.build(0);
    cluster.revive_without_checkpoints(&world, 1);
    until(async || world.head().await.catalog.build(0) > old).await;
    audit_through_new_gateway(&mut world, &cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_reaches_no_sequencer_says_that_its_replica_is_stuck() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    cluster.kill(0);
    world.link = SequencerLink::connect([NOWHERE.into()], ClusterId::named("test"));
    cluster.revive(&world, 0);
    let client = cluster.topology.borrow().workers[0].client(ClusterId::named("test"));
    until(async || {
        let status = client.call(&WorkerRequest::Status).await;
        matches!(status, Ok(WorkerResponse::Status(WorkerStatus::Leading { is_stuck: true, .. })))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_takes_the_place_of_a_worker_whose_disk_hangs() {
    for (workers, processes) in [(3, 1), (5, 2)] {
        let mut world = TestWorld::new().await;
        let cluster = Cluster::start(&world, workers, processes).await;
        let gateway = cluster.gateway();
        let mut auditor = Auditor::open(&world, &gateway).await;
        let victim = at_work(&gateway, 2 * processes, None).await[1];
        cluster.nodes[victim].as_ref().unwrap().worker.host().folder.disk.feign_hang();
        at_work(&gateway, 2 * processes, Some(victim)).await;
        cluster.complains(victim, "has a disk that does not answer").await;
        auditor.audit(&mut world).await;
    }
}

/// A pipe that nobody writes to stands for a file whose disk hangs.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_disk_hangs_as_it_starts_is_given_up() {
    let world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    cluster.kill(0);
    let mut make_pipe = std::process::Command::new("mkfifo");
    make_pipe.arg(world.host("worker-0").failed_starts);
    until(async || make_pipe.status().unwrap().success()).await;
    cluster.revive(&world, 0);
    cluster.complains(0, "has a disk that does not answer").await;
    let client = cluster.topology.borrow().workers[0].client(ClusterId::named("test"));
    until(async || {
        let status = client.call(&WorkerRequest::Status).await;
        matches!(status, Ok(WorkerResponse::Status(WorkerStatus::Assisting | WorkerStatus::Absent)))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_forms_without_a_member_that_the_others_cannot_connect_to() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 4, 3).await;
    cluster.topology.send_modify(|topology| topology.workers[1].exchange = NOWHERE.into());
    cluster.restart(&world, 0..4);
    audit_through_new_gateway(&mut world, &cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_without_a_checkpoint_that_cannot_reach_its_peer_starts_no_new_build() {
    let mut world = TestWorld::hurried().await;
    let mut cluster = Cluster::sharding(&world, TWO_SHARDS, 4, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    let build = world.head().await.catalog.build(0);
    until(async || {
        auditor.audit(&mut world).await;
        world.log.base_at(build.base).await.unwrap().is_none()
    })
    .await;

    // The worker reaches the log and nobody else, and then everybody but its peer.
    let mut astray = cluster.topology.borrow().clone();
    [0, 1, 3].into_iter().for_each(|worker| astray.workers[worker].control = NOWHERE.into());
    let real = std::mem::replace(&mut cluster.topology, watch::Sender::new(astray));
    cluster.kill(2);
    until(async || std::fs::remove_dir_all(world.checkpoints("worker-2")).is_ok()).await;
    cluster.revive(&world, 2);
    tokio::time::sleep(Duration::from_secs(4)).await;
    cluster
        .topology
        .send_modify(|it| [1, 3].into_iter().for_each(|at| it.workers[at] = real.borrow().workers[at].clone()));
    // This is longer than a new build waits for a worker that is silent.
    tokio::time::sleep(Duration::from_secs(12)).await;
    cluster.topology = real;
    cluster.restart(&world, 2..3);
    cluster.whole().await;
    assert_eq!(world.head().await.catalog.build(0), build);
}

/// Both replicas are reached through impostors. The one that is asked first fails, or is cut off and never answers.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_goes_to_the_other_replica_if_the_first_is_cut_off_or_fails_for_a_reason_of_its_own() {
    let mut world = TestWorld::new().await;
    let stamp = world.churn().await;
    let cluster = Cluster::start(&world, 2, 1).await;
    let no_room = Error::new(Code::TooLarge, format!("the query was stopped: {}", RowStore::NO_ROOM));
    let no_memory = Error::new(
        Code::TooLarge,
        format!("the query was stopped: it is large{}", deltaflow_dataflow::MORE_MEMORY_HINT),
    );
    for failure in [None, Some(no_room), Some(no_memory), Some(Error::new(Code::Overloaded, "no sequencer answers"))] {
        let mut topology = cluster.topology.borrow().clone();
        let has_been_asked = Arc::new(AtomicBool::new(false));
        let mut impostors = Vec::new();
        for (index, worker) in topology.workers.iter_mut().enumerate() {
            let port = TcpListener::bind("127.0.0.1:0").unwrap();
            let real = worker.client(topology.cluster);
            worker.control = port.local_addr().unwrap().to_string();
            let shared = (real, failure.clone(), has_been_asked.clone(), Arc::new(AtomicBool::new(false)));
            impostors.push(cluster.impostor(index, &port, move |request, replies| {
                let (real, failure, has_been_asked, is_ill) = shared.clone();
                async move {
                    if matches!(request, WorkerRequest::Query { .. }) && !has_been_asked.swap(true, Ordering::SeqCst) {
                        is_ill.store(true, Ordering::SeqCst);
                        let Some(failure) = failure else { return std::future::pending().await };
                        return drop(replies.send(&WorkerResponse::Answer(Err(failure))).await);
                    }
                    let Ok(mut responses) = real.stream(&request).await else { return };
                    while let Ok(Some(mut response)) = responses.next().await {
                        if let WorkerResponse::FeedMessage { is_cut_off, .. } = &mut response {
                            *is_cut_off = is_ill.load(Ordering::SeqCst);
                        }
                        replies.send(&response).await.ok();
                    }
                }
            }));
        }
        let data = TempDir::new().unwrap();
        let gateway = Replicas::remote(watch::channel(vec![topology]).1, data.path(), MEMORY_BYTES);
        let relation = world.bind("SELECT hub, count(id) FROM parcels GROUP BY hub");
        // Until the gateway has found both replicas, there is no other to ask.
        until(async || {
            until(async || gateway.replicas_heard() == 2).await;
            match gateway.query(relation.clone(), stamp, None).await {
                Err(error) if error.code == Code::Unavailable => false,
                answer => add(RowCounts::new(), &answer.unwrap().rows) == world.loads_at(stamp),
            }
        })
        .await;
    }
}

/// Sends the first worker a role's query until it is answered.
async fn ask_as_role(world: &TestWorld, cluster: &Cluster, query: &str, at_least: CommitTime) {
    let client = cluster.topology.borrow().workers[0].client(ClusterId::named("test"));
    let request = WorkerRequest::Query { relation: world.bind(query), at_least, max_bytes: Some(u64::MAX) };
    while !matches!(client.call(&request).await, Ok(WorkerResponse::Answer(Ok(_)))) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Waits for `work` while a role sends the first worker slow queries. Each is given up once the next is in the log, or
/// has waited for a second.
async fn amid_slow_queries(world: &TestWorld, cluster: &Cluster, at_least: CommitTime, work: impl Future<Output = ()>) {
    let in_log = || Vec::from_iter(world.writer.latest().catalog.ad_hoc_queries().keys().copied());
    let ask_slowly = async |copies: usize| {
        let rows = format!("parcels, generate_series(1, {copies}) n");
        let query = format!("SELECT count(*) FROM {rows} WHERE md5(repeat((id + n)::text, 20)) = ''");
        ask_as_role(world, cluster, &query, at_least).await
    };
    let asking = async {
        let mut _running = None;
        for copies in 500_000.. {
            let before = in_log();
            let mut next = Box::pin(ask_slowly(copies));
            let overlap = async {
                let has_begun = until(async || in_log().iter().any(|id| !before.contains(id)));
                tokio::time::timeout(Duration::from_secs(1), has_begun).await.ok();
                tokio::time::sleep(Duration::from_millis(100)).await;
            };
            tokio::select! {
                () = &mut next => panic!("the query is not slow"),
                () = overlap => _running = Some(next),
            }
        }
    };
    tokio::select! {
        () = asking => unreachable!(),
        () = until(async || !in_log().is_empty()).then(|()| work) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_saves_no_checkpoint_pauses_the_queries_that_other_replicas_are_sent() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::sharding(&world, TWO_SHARDS, 4, 1).await;
    let stamp = world.churn().await;
    // This replica takes no checkpoints, so it never finds that they are abandoned.
    cluster.kill(0);
    world.checkpoint_every = Duration::from_hours(1);
    cluster.revive(&world, 0);

    let saved = async {
        let time = world.head().await.time;
        for worker in 1..4 {
            let folder = world.host(&format!("worker-{worker}")).folder;
            until(async || folder.parts().await.iter().any(|part| part.checkpoint.time >= time)).await;
        }
    };
    amid_slow_queries(&world, &cluster, stamp, saved).await;
    with_timeout(ask_as_role(&world, &cluster, "SELECT count(*) FROM parcels", stamp)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_pauses_no_queries_while_the_other_replica_of_its_shard_saves_checkpoints() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::sharding(&world, TWO_SHARDS, 4, 1).await;
    let stamp = world.churn().await;
    let others_save = Arc::new(AtomicBool::new(true));
    let _impostors = [2, 3].map(|index| {
        cluster.kill(index);
        let saves = others_save.clone();
        cluster.impostor(index, &cluster.ports[index][0], move |request, replies| {
            let condition = Condition { has_recent_checkpoint: saves.load(Ordering::Relaxed), ..Condition::default() };
            async move {
                if matches!(request, WorkerRequest::Condition) {
                    replies.send(&WorkerResponse::Condition(condition)).await.ok();
                }
            }
        })
    });
    let replaced_at = Instant::now();
    for node in cluster.nodes.iter().flatten() {
        let health = node.worker.health();
        until(async || health.lock().other_saves_as_of > Some(replaced_at)).await;
        until(async || health.lock().condition().has_recent_checkpoint).await;
    }

    let has_paused = || world.writer.latest().catalog.queries_paused_until() > CommitTime::default();
    let watching = async {
        tokio::time::sleep(50 * world.checkpoint_every).await;
        assert!(!has_paused());
        others_save.store(false, Ordering::Relaxed);
        until(async || has_paused()).await;
    };
    amid_slow_queries(&world, &cluster, stamp, watching).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_query_that_only_the_other_replica_has_served_is_not_blamed_for_failed_starts() {
    for has_suspect in [false, true] {
        let world = TestWorld::new().await;
        let mut queries = Vec::new();
        for text in ["SELECT count(*) FROM parcels"].into_iter().chain(has_suspect.then_some("TABLE parcels")) {
            let catalog = world.head().await.catalog;
            let query = deltaflow_sql::bind_live_query(text, &[], ADMIN, &catalog).unwrap();
            queries.push(query.view.id);
            let edits = vec![Edit::AddLiveQuery(query.into())];
            world.change(CatalogChange { version: catalog.version(), edits }).await;
        }
        let served = queries[0];

        // Four starts in two minutes have not lasted. During the last, the other replica serves the first query.
        let host = world.host("worker-0");
        std::fs::create_dir_all(host.failed_starts.parent().unwrap()).unwrap();
        std::fs::write(&host.failed_starts, "4 120000 0").unwrap();
        let other = || Condition {
            is_current: true,
            complete: [(served, world.writer.latest().time)].into(),
            ..Condition::default()
        };
        let ask = || async { vec![other()] }.boxed();
        let is_noted = async || std::fs::read_to_string(&host.failed_starts).ok().as_deref() != Some("4 120000 0");
        tokio::select! {
            never = failed_starts::keep_noting_others(&host, &world.writer, Some(&ask)) => match never {},
            () = until(is_noted) => {}
        }
        assert_eq!(host.failed_starts.exists(), has_suspect, "the starts count only while a query may be to blame");

        // At the next start the other replica is down too.
        failed_starts::note_start(&host, &world.writer, Some(&|| async { Vec::new() }.boxed())).await;
        assert_eq!(Vec::from_iter(world.head().await.catalog.live_queries().keys().copied()), [served]);
    }
}
