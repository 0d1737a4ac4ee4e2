//! Tests two leaf shards and a root shard, with one replica each, whose exchange messages are passed in memory.

use std::pin::pin;

use deltaflow_ir::{Place, Sharding};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::*;

const SHARDING: Sharding = Sharding { leaves: 2, root_shards: 1 };
const OWNER: usize = 2;

struct Layers {
    replicas: Vec<Replicas>,
    carriers: JoinSet<()>,
}

impl Layers {
    async fn start(world: &TestWorld) -> Self {
        let replicas = (0..SHARDING.shards()).map(|replica| start_replica(world, replica, 2)).collect();
        let mut layers = Self { replicas, carriers: JoinSet::new() };
        layers.connect();
        layers
    }

    fn restart(&mut self, world: &TestWorld, replica: usize, threads: usize) {
        self.replicas.remove(replica);
        self.replicas.insert(replica, start_replica(world, replica, threads));
        self.connect();
    }

    fn connect(&mut self) {
        self.carriers = JoinSet::new();
        for (from, to) in (0..SHARDING.shards()).flat_map(|from| (0..SHARDING.shards()).map(move |to| (from, to))) {
            let sender = self.replicas[from].exchange();
            let reader = self.replicas[to].exchange();
            self.carriers.spawn(async move {
                loop {
                    let messages = sender.outgoing(to, reader.wanted_after().await).await;
                    let mut messages = pin!(messages.expect("what isn't released is kept"));
                    while let Some(message) = messages.next().await {
                        reader.deliver(message).await;
                        sender.release(to, reader.saved(sender.build().await));
                    }
                }
            });
        }
    }

    fn owner(&self) -> &Replicas {
        &self.replicas[OWNER]
    }
}

fn start_replica(world: &TestWorld, replica: usize, threads: usize) -> Replicas {
    let mut host = world.host(&replica.to_string());
    host.place = Place { sharding: SHARDING, shard: replica };
    Replicas::local(host, threads)
}

async fn settled(world: &mut TestWorld) -> (Layers, Auditor) {
    let layers = Layers::start(world).await;
    let mut auditor = Auditor::open(world, layers.owner()).await;
    let stamp = auditor.audit(world).await;
    for replica in 0..SHARDING.shards() {
        world.checkpointed(&replica.to_string(), stamp).await;
    }
    (layers, auditor)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_replica_restarts_alone_at_any_size_and_no_subscriber_misses_a_change() {
    let mut world = TestWorld::new().await;
    let (mut layers, mut auditor) = settled(&mut world).await;
    for (replica, threads) in [(0, 2), (OWNER, 2), (1, 3), (OWNER, 1), (0, 1)] {
        world.churn().await;
        layers.restart(&world, replica, threads);
        auditor.resume(&world, layers.owner()).await;
        let stamp = auditor.audit(&mut world).await;
        world.checkpointed(&replica.to_string(), stamp).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaf_that_has_stopped_still_has_the_messages_that_its_root_shard_never_saved() {
    let mut world = TestWorld::new().await;
    let (mut layers, mut auditor) = settled(&mut world).await;
    layers.carriers.abort_all();
    let unsent = world.churn().await;
    for leaf in ["0", "1"] {
        world.checkpointed(leaf, unsent).await;
    }
    drop(layers);

    let layers = Layers::start(&world).await;
    auditor.resume(&world, layers.owner()).await;
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoints_go_on_although_a_role_gives_up_one_slow_query_after_another() {
    let mut world = TestWorld::new().await;
    let (layers, _) = settled(&mut world).await;
    let stamp = world.churn().await;
    let in_log = || world.writer.latest().catalog.ad_hoc_queries().len();
    let ask = |copies: usize| {
        let query = format!(
            "SELECT count(*) FROM parcels, generate_series(1, {copies}) n WHERE md5(repeat((id + n)::text, 20)) = ''"
        );
        Box::pin(layers.owner().query(world.bind(&query), stamp, Some(u64::MAX)))
    };

    // Each query is given up once the next is in the log, or has waited for a second.
    let asking = async {
        let mut _running = None;
        for copies in 500_000.. {
            let mut next = ask(copies);
            let overlap = async {
                tokio::time::timeout(Duration::from_secs(1), until(async || in_log() > 1)).await.ok();
                tokio::time::sleep(Duration::from_millis(100)).await;
            };
            tokio::select! {
                answer = &mut next => panic!("the query is not slow: {:?}", answer.err()),
                () = overlap => _running = Some(next),
            }
        }
    };
    let saved = async {
        until(async || in_log() > 0).await;
        let time = world.head().await.time;
        for replica in 0..SHARDING.shards() {
            let folder = world.host(&replica.to_string()).folder;
            until(async || folder.parts().await.iter().any(|part| part.checkpoint.time >= time)).await;
        }
    };
    tokio::select! {
        () = asking => unreachable!(),
        () = saved => {}
    }
    with_timeout(layers.owner().query(world.bind("SELECT count(*) FROM parcels"), stamp, Some(u64::MAX)))
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_one_off_query_goes_through_the_log_and_leaves_nothing_behind() {
    let mut world = TestWorld::new().await;
    let (layers, _) = settled(&mut world).await;
    let stamp = world.churn().await;
    let version = world.writer.latest().catalog.version();

    let query = world.bind("SELECT a.hub, count(*) FROM parcels a JOIN parcels b ON a.id + 0 = b.id GROUP BY 1");
    let answers = futures::future::join_all([(); 3].map(|()| layers.owner().query(query.clone(), stamp, None)));
    for answer in with_timeout(answers).await {
        assert_eq!(add(RowCounts::new(), &answer.unwrap().rows), world.loads_at(stamp));
    }
    until(async || world.head().await.catalog.ad_hoc_queries().is_empty()).await;
    assert_eq!(world.writer.latest().catalog.version(), version, "a query never makes a definition start again");
}

/// The first view starts an operator that takes rows from both leaves, the second comes to share it, and the first is
/// dropped. One replica misses some of that, and leaves the first view out when it replays, while the others have run it.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_leaves_out_a_dropped_view_still_agrees_about_the_operators_that_it_shared() {
    let mut world = TestWorld::new().await;
    let (mut layers, mut auditor) = settled(&mut world).await;
    for (round, (replica, is_checkpointed)) in
        [(0, false), (OWNER, false), (1, true), (OWNER, true)].into_iter().enumerate()
    {
        // Each round has operators of its own, and the same answer as `loads`.
        let query = format!("SELECT hub, count(*) FROM parcels WHERE id > -1 - {round} GROUP BY hub");
        let create = |name: &str| format!("CREATE MATERIALIZED VIEW {name}_{round} AS {query}");
        if is_checkpointed {
            let created = world.define(&create("first")).await;
            world.checkpointed(&replica.to_string(), created).await;
        }
        layers.replicas.remove(replica);
        if !is_checkpointed {
            world.define(&create("first")).await;
        }
        world.define(&create("second")).await;
        world.define(&format!("DROP MATERIALIZED VIEW first_{round}")).await;
        layers.replicas.insert(replica, start_replica(&world, replica, 2));
        layers.connect();

        auditor.resume(&world, layers.owner()).await;
        let stamp = auditor.audit(&mut world).await;
        let second = world.view(layers.owner(), &format!("second_{round}")).await.unwrap();
        let content = with_timeout(second.read(stamp)).await.unwrap();
        assert_eq!(add(RowCounts::new(), &content.rows), world.loads_at(content.time));
        for replica in 0..SHARDING.shards() {
            world.checkpointed(&replica.to_string(), stamp).await;
        }
    }
}

/// The owner replays the log with two views for which a leaf will send nothing more, since it has left them out. Only the
/// ticks that drop them free the owner, and many ticks before those span next to no time.
#[tokio::test(flavor = "multi_thread")]
async fn a_replay_gets_past_a_burst_of_ticks_although_another_shard_has_left_some_of_its_views_out() {
    /// While this clock stands still, each tick is a millisecond later than the last.
    struct Manual(Mutex<CommitTime>);
    impl Clock for Manual {
        fn now(&self) -> Option<CommitTime> {
            Some(*self.0.lock())
        }
    }

    let clock = Arc::new(Manual(Mutex::new(SystemClock.now().unwrap())));
    let mut world = TestWorld::by(clock.clone()).await;
    world.define("CREATE MATERIALIZED VIEW low AS SELECT min(hub) FROM parcels").await;
    world.define("CREATE MATERIALIZED VIEW high AS SELECT max(hub) FROM parcels").await;
    let (layers, mut auditor) = settled(&mut world).await;
    drop(layers);
    for table in 0..40 {
        world.define(&format!("CREATE TABLE burst_{table} (id bigint)")).await;
    }
    *clock.0.lock() = world.head().await.time.saturating_add(Duration::from_secs(5));
    world.churn().await;

    let owner = start_replica(&world, OWNER, 2);
    with_timeout(owner.exchange().sent(CommitTime::default())).await;
    world.define("DROP MATERIALIZED VIEW low; DROP MATERIALIZED VIEW high").await;
    let replicas = vec![start_replica(&world, 0, 2), start_replica(&world, 1, 2), owner];
    let mut layers = Layers { replicas, carriers: JoinSet::new() };
    layers.connect();
    auditor.resume(&world, layers.owner()).await;
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sliced_backfill_goes_on_through_restarts_at_any_size_and_a_query_waits_for_it() {
    let mut world = TestWorld::new().await;
    let (mut layers, mut auditor) = settled(&mut world).await;
    for _ in 0..8 {
        world.churn().await;
    }
    let id = world.define_in_slices(&slow_loads("slow", 400)).await;
    for (replica, threads) in [(0, 3), (OWNER, 1), (1, 2)] {
        let stamp = world.churn().await;
        world.checkpointed(&replica.to_string(), stamp).await;
        layers.restart(&world, replica, threads);
        auditor.resume(&world, layers.owner()).await;
    }
    let stamp = auditor.audit(&mut world).await;
    let answer = with_timeout(layers.owner().query(world.bind("SELECT * FROM slow WHERE hub >= 0"), stamp, None)).await;
    assert_eq!(add(RowCounts::new(), &answer.unwrap().rows), world.loads_at(stamp));
    assert!(!world.head().await.catalog.is_backfilling(id));
}

/// As with an operator that is filled at once, but here the first view is dropped between two of the operator's slices.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_leaves_out_a_dropped_view_still_takes_the_slices_of_the_operators_that_it_shared() {
    let mut world = TestWorld::new().await;
    let (mut layers, mut auditor) = settled(&mut world).await;
    layers.replicas.remove(0);
    let query = "SELECT hub, count(*) FROM parcels WHERE id >= 0 GROUP BY hub";
    world.define_in_slices(&format!("CREATE MATERIALIZED VIEW first AS {query}")).await;
    // The other leaf reads its first slice, and then waits for the one that is away.
    until(async || {
        let workers = layers.replicas[0].stats().await.into_iter().flat_map(|stats| stats.workers);
        workers.flat_map(|worker| worker.backfills).any(|(_, stats)| stats.rows_read > 0)
    })
    .await;
    // Rows change between the slices. If the leaf has been away for so long that they are held back, the audit sends them.
    _ = world.try_churn().await;
    world.define_in_slices(&format!("CREATE MATERIALIZED VIEW second AS {query}")).await;
    world.define("DROP MATERIALIZED VIEW first").await;
    layers.replicas.insert(0, start_replica(&world, 0, 2));
    layers.connect();

    auditor.resume(&world, layers.owner()).await;
    let stamp = auditor.audit(&mut world).await;
    let second = world.view(layers.owner(), "second").await.unwrap();
    let content = with_timeout(second.read(stamp)).await.unwrap();
    assert_eq!(add(RowCounts::new(), &content.rows), world.loads_at(content.time));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_races_a_change_of_retention_starts_before_it_or_not_at_all() {
    let world = TestWorld::new().await;
    world.define("CREATE TABLE scans (at timestamptz NOT NULL) WITH (event_time = 'at', retention = '1 hour')").await;
    let layers = Layers::start(&world).await;
    for hours in 2..10 {
        let relation = world.bind("SELECT count(*) FROM scans");
        let bound_at = world.writer.latest().time;
        with_timeout(layers.owner().query(relation.clone(), bound_at, None)).await.unwrap();
        let alteration = format!("ALTER TABLE scans SET (retention = '{hours} hours')");
        let query = with_timeout(layers.owner().query(relation, bound_at, None));
        match tokio::join!(world.define(&alteration), query) {
            (altered, Ok(answer)) => assert!(answer.time < altered, "the former retention was used at {}", answer.time),
            (_, Err(refusal)) => assert_eq!(refusal.code, Code::UndefinedTable),
        }
    }
}
