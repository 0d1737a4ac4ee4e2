//! The engines under measurement, one for each shard. Exchange messages are encoded and passed between them in memory.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use deltaflow_dataflow::{
    ChangeSet, Command, Engine, EngineReport, Inbox, Install, MemoryBudget, Opening, Shape, WorkerStats,
};
use deltaflow_ir::{Graph, NodeId, Place, Sharding, ViewPlan};
use deltaflow_model::{Chunk, CommitTime, Op, TableId, ViewId};
use rustix::time::{ClockId, clock_gettime};

use crate::script::START;

pub(crate) struct Shards {
    engines: Vec<Engine>,
    reports: mpsc::Receiver<EngineReport>,
    views: usize,
    network: Arc<ShardNetwork>,
    /// What the engines' threads had used when the measurement began.
    used_before: Duration,
    pub(crate) checksum: u64,
    /// Every change of every view, if they are being kept.
    pub(crate) changes: Option<Vec<(ViewId, ChangeSet)>>,
}

#[derive(Default)]
struct ShardNetwork {
    inboxes: OnceLock<Vec<Inbox>>,
    messages: AtomicUsize,
    bytes: AtomicUsize,
}

impl Shards {
    pub(crate) fn start(
        sharding: Sharding,
        workers: usize,
        memory: &Arc<MemoryBudget>,
        graph: &Graph,
        tables: &[NodeId],
        views: &[(ViewId, ViewPlan)],
        keeps_changes: bool,
    ) -> Self {
        let (sender, reports) = mpsc::channel();
        let network = Arc::<ShardNetwork>::default();
        let start = |shard| {
            let shape = Shape { place: Place { sharding, shard }, memory: memory.clone(), ..Shape::alone(workers) };
            let sender = sender.clone();
            let network = network.clone();
            Engine::start(shape, Vec::new(), move |report| match report {
                EngineReport::Message { to, message } => {
                    let bytes = postcard::to_stdvec(&message).expect("it encodes");
                    network.messages.fetch_add(1, Ordering::Relaxed);
                    network.bytes.fetch_add(bytes.len(), Ordering::Relaxed);
                    network.inboxes.wait()[to].put(postcard::from_bytes(&bytes).expect("it decodes"));
                }
                EngineReport::Completed { .. } | EngineReport::Failed(_) | EngineReport::ViewsFailed(_) => {
                    drop(sender.send(report))
                }
                _ => {}
            })
        };
        let mut engines: Vec<Engine> = (0..sharding.shards()).map(start).collect();
        network.inboxes.get_or_init(|| engines.iter().map(Engine::inbox).collect());
        for engine in &mut engines {
            let views = views.iter().map(|(id, plan)| (*id, plan.clone(), Opening::Content)).collect();
            engine.send(Command::Tick { time: START, batches: Vec::new() });
            engine.send(Install { graph: graph.clone(), tables: tables.to_vec(), views, ..Install::default() }.into());
        }
        let mut shards = Self {
            engines,
            reports,
            views: views.len(),
            network,
            used_before: Duration::ZERO,
            checksum: 0,
            changes: keeps_changes.then(Vec::new),
        };
        shards.await_views();
        Self { checksum: 0, ..shards }
    }

    /// Says how long it took until every view was complete.
    pub(crate) fn tick(&mut self, time: CommitTime, batches: Vec<(TableId, Op, Chunk)>) -> Duration {
        let began = Instant::now();
        self.engines.iter_mut().for_each(|engine| engine.send(Command::Tick { time, batches: batches.clone() }));
        self.await_views();
        began.elapsed()
    }

    pub(crate) fn stats(&self) -> Vec<WorkerStats> {
        std::thread::sleep(Duration::from_secs(1));
        self.engines.iter().flat_map(Engine::stats).collect()
    }

    pub(crate) fn begin_measuring(&mut self) {
        self.network.messages.store(0, Ordering::Relaxed);
        self.network.bytes.store(0, Ordering::Relaxed);
        self.used_before = used_by_other_threads();
    }

    pub(crate) fn print_traffic(&self, ticks: usize, seconds: u64) {
        let [messages, bytes] =
            [&self.network.messages, &self.network.bytes].map(|count| count.load(Ordering::Relaxed) / ticks);
        let cores = (used_by_other_threads() - self.used_before).as_secs_f64() / seconds as f64;
        println!(
            "a tick sends {messages} parcels of {bytes} bytes in all; workers and collectors take {cores:.3} cores"
        );
    }

    fn await_views(&mut self) {
        let mut awaited = self.views;
        while awaited > 0 {
            match self.reports.recv().expect("the engines are running") {
                EngineReport::Completed { time, views } => {
                    awaited -= views.len();
                    let sums = views.iter().map(|(id, changes)| changes.rows.checksum().wrapping_mul(id.0 * 2 + 1));
                    self.checksum = sums.fold(self.checksum, |all, sum| all.wrapping_add(sum.wrapping_mul(time.0 | 1)));
                    if let Some(changes) = &mut self.changes {
                        changes.extend(views.into_iter().filter(|(_, changes)| !changes.rows.is_empty()));
                    }
                }
                EngineReport::Failed(why) => panic!("{why}"),
                EngineReport::ViewsFailed(views) => panic!("{views:?}"),
                _ => {}
            }
        }
    }
}

fn used_by_other_threads() -> Duration {
    let [own, all] = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime]
        .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default());
    all - own
}
