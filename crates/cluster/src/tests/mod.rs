//! Tests real replicas on a real log. The tests share a table of parcels that move between hubs, a view that counts
//! them, and an auditor that subscribes to the view and knows what it must hold at every time.

mod failover;
mod local;
mod sharding;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{CatalogChange, Edit};
use deltaflow_ir::Relation;
use deltaflow_log::{Batch, Clock, Log, Origin, Position, Sequencer, SequencerLink, SystemClock, Writer};
use deltaflow_model::{Chunk, Code, CommitTime, Layout, Op, Result, Value, ViewId};
use deltaflow_sql::{SelectSource, Statement};
use tempfile::TempDir;

use crate::{Advance, FeedSubscription, Host, Replicas, RowSet, ViewFeed, WorkerStats};

const SCHEMA: &str = "
    CREATE TABLE parcels (id bigint PRIMARY KEY, hub bigint NOT NULL);
    CREATE MATERIALIZED VIEW loads AS SELECT hub, count(*) FROM parcels GROUP BY hub;";
/// A budget so small that some state spills to disk.
const MEMORY_BYTES: usize = 256 << 10;
/// This timeout exists only so that a test that would hang fails instead.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Each distinct row, and its number of copies.
type RowCounts = BTreeMap<Vec<i64>, i64>;

struct TestWorld {
    directory: TempDir,
    log: Log,
    sequencer: Sequencer,
    /// The link that each new host gets.
    link: SequencerLink,
    /// The interval between checkpoints that each new host gets.
    checkpoint_every: Duration,
    /// The key tables that each new host gets.
    key_tables: deltaflow_dataflow::TableSizes,
    /// The budget that each new host gets.
    memory_bytes: usize,
    writer: Writer,
    /// Each parcel's hub, as of each stamp.
    truth: BTreeMap<CommitTime, BTreeMap<i64, i64>>,
}

/// Subscribes to the view `loads`, and checks it against the expected rows.
struct Auditor {
    subscription: FeedSubscription,
    /// The steps that have been read from the subscription, and are yet to be checked.
    unchecked: Vec<Advance>,
    rows: RowCounts,
}

impl TestWorld {
    async fn new() -> Self {
        Self::by(Arc::new(SystemClock)).await
    }

    async fn hurried() -> Self {
        /// A clock that runs as fast as it can without the gaps between ticks counting as outages.
        struct Hurried(Instant, CommitTime);
        impl Clock for Hurried {
            fn now(&self) -> Option<CommitTime> {
                Some(self.1.saturating_add(5 * self.0.elapsed()))
            }
        }

        Self::by(Arc::new(Hurried(Instant::now(), SystemClock.now().unwrap()))).await
    }

    async fn by(clock: Arc<dyn Clock>) -> Self {
        let directory = TempDir::new().unwrap();
        let log = Log::open(&directory.path().join("log")).unwrap();
        let sequencer = Sequencer::start(log.clone(), clock, 0);
        let writer = Writer::start(log.clone(), sequencer.link());
        let world = Self {
            directory,
            log,
            link: sequencer.link(),
            checkpoint_every: Duration::from_millis(100),
            key_tables: deltaflow_dataflow::TableSizes::USUAL,
            memory_bytes: MEMORY_BYTES,
            sequencer,
            writer,
            truth: [Default::default()].into(),
        };
        world.define(SCHEMA).await;
        world
    }

    fn host(&self, name: &str) -> Host {
        let mut host =
            Host::new(self.log.clone(), self.link.clone(), &self.directory.path().join(name), self.memory_bytes);
        host.checkpoint_every = self.checkpoint_every;
        host.key_tables = self.key_tables;
        host
    }

    fn checkpoints(&self, name: &str) -> PathBuf {
        self.directory.path().join(name).join("checkpoints")
    }

    async fn head(&self) -> Position {
        insist(async || self.writer.head().await).await
    }

    async fn define(&self, script: &str) -> CommitTime {
        let mut time = CommitTime::default();
        for parsed in deltaflow_sql::parse(script).unwrap() {
            let catalog = self.head().await.catalog;
            let Statement::Define { edits, .. } = parsed.bind(&catalog, &[], time).unwrap() else { panic!() };
            time = self.change(CatalogChange { version: catalog.version(), edits }).await.time;
        }
        time
    }

    /// Commits `change`, and returns its position. If an attempt was left in doubt, that may be a later position.
    async fn change(&self, change: CatalogChange) -> Position {
        let mut attempts = 0;
        let attempt = async || {
            attempts += 1;
            self.writer.change_catalog(change.clone()).await
        };
        match insist(attempt).await {
            Some(position) => position,
            None if attempts > 1 => self.head().await,
            None => panic!("something else has changed the catalog"),
        }
    }

    /// Creates a view that is backfilled in slices, however small its tables are.
    async fn define_in_slices(&self, statement: &str) -> ViewId {
        let Position { catalog, time, .. } = self.head().await;
        let bound = deltaflow_sql::parse(statement).unwrap()[0].bind(&catalog, &[], time).unwrap();
        let Statement::Define { mut edits, .. } = bound else { panic!("{statement} defines nothing") };
        let id = ViewId(catalog.next_id());
        edits.push(Edit::BeginBackfills(vec![id]));
        self.change(CatalogChange { version: catalog.version(), edits }).await;
        id
    }

    fn bind(&self, query: &str) -> Relation {
        let position = self.writer.latest();
        match deltaflow_sql::parse(query).unwrap()[0].bind(&position.catalog, &[], position.time).unwrap() {
            Statement::Select { source: SelectSource::Query { relation, .. }, .. } => relation,
            other => panic!("{other:?} needs no dataflow"),
        }
    }

    /// Moves some parcels, old and new, and returns the stamp.
    async fn churn(&mut self) -> CommitTime {
        insist(async || self.try_churn().await).await
    }

    /// Makes one attempt to [`churn`](Self::churn). If it fails, the next attempt sends the same batch.
    async fn try_churn(&mut self) -> Result<CommitTime> {
        let round = self.truth.len() as i64;
        let moves: BTreeMap<i64, i64> = (0..300).map(|n| ((n * 7 + round * 131) % 5000, (n * round) % 11)).collect();
        let rows = moves.iter().map(|(&id, &hub)| ([Value::Word(id), Value::Word(hub)], 1));
        let table = self.writer.latest().catalog.get("parcels").unwrap().as_table().unwrap().id;
        // The batch has an identity, so that it is applied only once however often it is sent.
        let rows = Chunk::from_rows(&[Layout::Word; 2], rows);
        let origin = Some(Origin { producer: "churn".into(), sequence: round, digest: 0, note: None });
        let stamp = self
            .writer
            .submit(Batch {
                table,
                decoded_by: None,
                defaults_as_of: None,
                op: Op::Upsert,
                rows,
                malformed: Vec::new(),
                origin,
                fingerprint: None,
            })
            .await?
            .time;
        let mut hubs = self.truth.values().next_back().unwrap().clone();
        hubs.extend(moves);
        self.truth.insert(stamp, hubs);
        Ok(stamp)
    }

    fn loads_at(&self, time: CommitTime) -> RowCounts {
        let mut loads = BTreeMap::<i64, i64>::new();
        self.truth.range(..=time).next_back().unwrap().1.values().for_each(|&hub| *loads.entry(hub).or_default() += 1);
        loads.into_iter().map(|(hub, count)| (vec![hub, count], 1)).collect()
    }

    async fn view(&self, replicas: &Replicas, name: &str) -> Result<Arc<ViewFeed>> {
        let head = self.head().await;
        with_timeout(replicas.view(head.catalog.get(name).unwrap().as_view().unwrap().id, head.time)).await
    }

    /// Waits until `name`'s folder has a checkpoint at `time` or later, and one before that to fall back on.
    async fn checkpointed(&self, name: &str, time: CommitTime) {
        let folder = self.host(name).folder;
        until(async || folder.parts().await.iter().filter(|part| part.checkpoint.time >= time).count() >= 2).await;
    }
}

impl Auditor {
    async fn open(world: &TestWorld, replicas: &Replicas) -> Self {
        let view = world.view(replicas, "loads").await.unwrap();
        let subscription =
            with_timeout(FeedSubscription::open(vec![view.clone()], CommitTime::default())).await.unwrap();
        let rows = add(RowCounts::new(), &view.read_as_of(subscription.position()).await.unwrap().rows);
        Self { subscription, unchecked: Vec::new(), rows }
    }

    /// Resumes the subscription at its position, on other replicas.
    async fn resume(&mut self, world: &TestWorld, replicas: &Replicas) {
        let views = vec![world.view(replicas, "loads").await.unwrap()];
        self.subscription = with_timeout(FeedSubscription::resume(views, self.subscription.position())).await.unwrap();
    }

    /// Changes the table, and checks the view at each complete time until it shows those changes.
    async fn audit(&mut self, world: &mut TestWorld) -> CommitTime {
        self.read_during(world.churn()).await;
        let stamp = self.read_during(world.churn()).await;
        while self.subscription.position() < stamp {
            self.unchecked.push(with_timeout(self.subscription.next()).await.unwrap());
        }
        self.check(world);
        stamp
    }

    /// Checks the view at each time that is completed until `work` ends.
    async fn check_during<T>(&mut self, world: &TestWorld, work: impl Future<Output = T>) -> T {
        let outcome = self.read_during(work).await;
        self.check(world);
        outcome
    }

    /// Goes on reading until `work` ends, as a connected client does. A subscription that is not read falls out of the
    /// view's history.
    async fn read_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = Box::pin(work);
        loop {
            tokio::select! {
                outcome = &mut work => return outcome,
                advance = with_timeout(self.subscription.next()) => self.unchecked.push(advance.unwrap()),
            }
        }
    }

    fn check(&mut self, world: &TestWorld) {
        for advance in self.unchecked.drain(..) {
            let changes = advance.updates.iter().map(|(_, update)| update.changes().rows);
            self.rows = changes.fold(std::mem::take(&mut self.rows), |rows, changes| add(rows, &changes));
            assert_eq!(self.rows, world.loads_at(advance.complete));
        }
    }
}

/// Creates a view with the rows of `loads`, which works through this many `copies` of each parcel.
fn slow_loads(name: &str, copies: usize) -> String {
    format!(
        "CREATE MATERIALIZED VIEW {name} AS SELECT hub, count(*) / {copies} FROM parcels, generate_series(1, {copies}) n
         WHERE md5((id + n)::text) <> '' GROUP BY hub"
    )
}

fn add(mut rows: RowCounts, changes: &RowSet) -> RowCounts {
    for changes in changes.stream() {
        for (row, diff) in changes.diffs().iter().enumerate() {
            *rows.entry(changes.columns().iter().map(|column| column.words()[row]).collect()).or_default() += diff;
        }
    }
    rows.retain(|_, copies| *copies != 0);
    rows
}

/// How many updates a node's operators had taken in by the time that they were all running.
async fn work_done(replicas: &Replicas, node: &str) -> u64 {
    let workers =
        async || replicas.stats().await.into_iter().filter(|stats| stats.node == node).flat_map(|stats| stats.workers);
    let is_running = |worker: WorkerStats| worker.nodes.len() > 1 && worker.nodes.iter().any(|node| node.rows > 0);
    until(async || workers().await.map(is_running).reduce(|all, this| all && this) == Some(true)).await;
    workers().await.map(|worker| worker.updates).sum()
}

async fn with_timeout<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, work).await.expect("it happens in the end")
}

/// Repeats a call to the log for as long as it is refused or left in doubt, as may happen on a busy machine.
async fn insist<T>(mut call: impl AsyncFnMut() -> Result<T>) -> T {
    with_timeout(async {
        loop {
            match call().await {
                Err(error) if matches!(error.code, Code::Overloaded | Code::Unavailable) => {}
                outcome => return outcome.unwrap(),
            }
        }
    })
    .await
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    with_timeout(async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

/// Copies what a power cut at this instant might leave: a file that is deleted meanwhile is just missing.
fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().flatten() {
        std::fs::copy(entry.path(), to.join(entry.file_name())).ok();
    }
}
