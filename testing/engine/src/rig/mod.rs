//! A test rig that runs the binder, the planner and the engines of one or more shards, at commit times that the test
//! chooses.
//!
//! Nothing waits unless it says so, so ticks, new views and checkpoints overlap as they do in a cluster.

mod faults;
mod lookup;
mod network;
mod replica;
mod slices;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use deltaflow_catalog::{ADMIN, Catalog, CatalogChange, Edit, Item, Purge, PurgeMethod, View};
use deltaflow_dataflow::{Changes, Engine, EngineReport, HeldNodes, WorkerStats};
use deltaflow_ir::{Node, Place, Sharding, Slice, Statistics, TableStatistics};
use deltaflow_model::{Chunk, CommitTime, Op, Result, Table, TableId, Type, Value, ViewId};
use deltaflow_plan::{Migration, Planner, choose_plans, choose_plans_with_threshold};
use deltaflow_scalar::text;
use deltaflow_sql::{SelectSource, Statement};
use itertools::Itertools;

use self::network::ShardNetwork;
use self::replica::Replica;
pub use self::replica::Size;
pub use self::slices::RandomSlices;
use crate::dice::Dice;

/// Only a hung engine is silent for this long.
const TIMEOUT: Duration = Duration::from_secs(300);

/// A catalog, a planner and the engines that follow them, driven by SQL and by ticks.
pub struct Rig {
    replicas: Vec<Replica>,
    network: ShardNetwork,
    /// The engines' reports, each with the index of the replica that sent it.
    reports: mpsc::Receiver<(usize, EngineReport)>,
    reporter: mpsc::Sender<(usize, EngineReport)>,
    /// The entries so far, which take the place of the log.
    journal: Vec<Entry>,
    position: Position,
    /// The views that the engines are to report on.
    running: BTreeSet<ViewId>,
    history: History,
    /// A log changes the catalog once a tick at most. Shards rely on that, so these wait for the next tick.
    due_drops: Vec<Migration>,
    due_checkpoints: Vec<usize>,
    due_purge: Option<Arc<Purge>>,
    /// The leases to write at the next tick, each as its table and its parameter values.
    due_leases: Vec<(Arc<Table>, Vec<Value>)>,
    /// How many queries it takes for per-query placement to be used, in place of the usual hundreds.
    pub per_query_threshold: Option<usize>,
    /// If this is set, queries are planned from statistics that are made up from it.
    pub statistics_seed: Option<u64>,
    /// If this is set, some views are backfilled in the slices that it draws, over the ticks after their creation.
    pub slices: Option<RandomSlices>,
    /// Nothing waits for these views, and they may fail. The failure of any other ends the test.
    pub may_fail: BTreeSet<ViewId>,
}

/// Every view's changes at each time that it has completed.
pub type History = BTreeMap<ViewId, BTreeMap<CommitTime, Changes>>;

/// Rows for a table, as text.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The name of the table.
    pub table: String,
    /// Whether the rows are upserted or deleted.
    pub op: Op,
    /// Each row's values as text, with `None` for null.
    pub rows: Vec<Vec<Option<String>>>,
}

#[derive(Clone)]
struct Position {
    time: CommitTime,
    catalog: Catalog,
    planner: Planner,
}

#[derive(Clone)]
enum Entry {
    Tick(CommitTime, Vec<(TableId, Op, Chunk)>),
    Migration(Box<Migration>, Option<HeldNodes>),
    Slices(Vec<Slice>),
    Purge(Arc<Purge>),
}

impl Rig {
    /// Starts one shard that has a single replica.
    pub fn start(size: Size, time: CommitTime) -> Self {
        Self::layered(&[vec![size]], 0, Dice::new(0), time)
    }

    /// Starts several shards. `shards` gives the size of each replica of each shard, and its last `root_shards` entries
    /// are the root shards. The `dice` shuffle the exchange messages.
    pub fn layered(shards: &[Vec<Size>], root_shards: usize, dice: Dice, time: CommitTime) -> Self {
        let sharding = Sharding { leaves: shards.len() - root_shards, root_shards };
        let (reporter, reports) = mpsc::channel();
        let replicas =
            shards.iter().enumerate().flat_map(|(shard, sizes)| sizes.iter().map(move |&size| (shard, size)));
        let start = |(name, (shard, size))| Replica::start(Place { sharding, shard }, size, None, name, &reporter);
        let replicas = replicas.enumerate().map(start).collect();
        let network = ShardNetwork::new(dice);
        let position = Position { time, catalog: Catalog::default(), planner: Planner::default() };
        let journal = Default::default();
        let running = Default::default();
        let history = Default::default();
        let due_drops = Default::default();
        let due_checkpoints = Default::default();
        let per_query_threshold = Default::default();
        let mut rig = Self {
            replicas,
            network,
            reports,
            reporter,
            journal,
            position,
            running,
            history,
            due_drops,
            due_checkpoints,
            due_purge: None,
            due_leases: Vec::new(),
            per_query_threshold,
            statistics_seed: None,
            slices: None,
            may_fail: BTreeSet::new(),
        };
        rig.tick(time, &[]);
        rig
    }

    /// Returns the catalog as of the last definition.
    pub fn catalog(&self) -> &Catalog {
        &self.position.catalog
    }

    /// Returns the commit time of the last tick.
    pub fn time(&self) -> CommitTime {
        self.position.time
    }

    /// Runs `CREATE`s and `DROP`s as one change of the catalog.
    pub fn define(&mut self, script: &str) -> Result<()> {
        let mut draft = self.catalog().clone();
        let mut change = CatalogChange { version: draft.version(), edits: Vec::new() };
        for statement in deltaflow_sql::parse(script)? {
            let Statement::Define { edits, .. } = statement.bind(&draft, &[], self.time())? else {
                panic!("not a definition: {script}");
            };
            edits.iter().try_for_each(|edit| draft.edit(edit))?;
            change.edits.extend(edits);
        }
        self.commit(change, draft)
    }

    /// Makes `edits` as one change of the catalog, with only the sliced backfills that they ask for. A purge that retracts
    /// its rows does so as the next tick begins.
    pub fn edit(&mut self, edits: Vec<Edit>) -> Result<()> {
        let mut draft = self.catalog().clone();
        for edit in &edits {
            draft.edit(edit)?;
            match edit {
                Edit::Purge(purge) if purge.method() == PurgeMethod::Retract => self.due_purge = Some(purge.clone()),
                Edit::Purge(purge) | Edit::PreparePurge(purge) => self.append(Entry::Purge(purge.clone())),
                _ => {}
            }
        }
        let plans = choose_plans(&mut draft, &self.statistics());
        self.change_catalog(&CatalogChange { version: draft.version(), edits: [edits, plans].concat() })
    }

    /// Gives a live query a lease at the next tick, for the `values` of these SQL expressions. The query is created if
    /// it does not exist. Returns its view, and the values.
    pub fn subscribe(&mut self, sql: &str, values: &[String]) -> Result<(Arc<View>, Vec<Value>)> {
        let select =
            deltaflow_sql::parse(&format!("SELECT {}", values.iter().map(String::as_str).chain(["0"]).join(", ")))?;
        let Statement::Select { source: SelectSource::Rows(row), fields, .. } =
            select[0].bind(self.catalog(), &[], self.time())?
        else {
            panic!("not constants: {values:?}");
        };
        let types = fields[..values.len()].iter().map(|field| Some(field.ty)).collect_vec();
        let bound = deltaflow_sql::bind_live_query(sql, &types, ADMIN, self.catalog())?;
        if self.catalog().live_query_like(&bound).is_none() {
            let mut draft = self.catalog().clone();
            let addition = Edit::AddLiveQuery(Arc::new(bound.clone()));
            draft.edit(&addition)?;
            self.commit(CatalogChange { version: draft.version(), edits: vec![addition] }, draft)?;
        }
        let query = self.catalog().live_query_like(&bound).expect("it has been created").clone();
        let values = row.row(0).take(values.len()).map(|value| value.to_value()).collect_vec();
        self.due_leases.push((query.leases.clone(), values.clone()));
        Ok((query.view.clone(), values))
    }

    /// Drops the live query whose view has this id, if it still exists.
    pub fn drop_live_query(&mut self, id: ViewId) {
        let change = CatalogChange { version: self.catalog().version(), edits: vec![Edit::DropLiveQuery(id)] };
        self.commit(change, self.catalog().clone()).expect("a live query can always be dropped");
    }

    /// Plans the views that `change` adds, given the `draft` that it leads to, and applies it.
    fn commit(&mut self, mut change: CatalogChange, mut draft: Catalog) -> Result<()> {
        change.edits.extend(self.slices.as_ref().map(|slices| slices.begin(&draft)));
        let statistics = self.statistics();
        change.edits.extend(match self.per_query_threshold {
            Some(per_query_threshold) => choose_plans_with_threshold(per_query_threshold, &mut draft, &statistics),
            None => choose_plans(&mut draft, &statistics),
        });
        self.change_catalog(&change)
    }

    /// Waits for the answer to a one-off query, and gives its types too. Gives nothing if it needs no dataflow.
    pub fn query(&mut self, id: ViewId, sql: &str) -> Result<Option<(Vec<Type>, Changes)>> {
        let statement = deltaflow_sql::parse(sql)?.remove(0).bind(self.catalog(), &[], self.time())?;
        let Statement::Select { source: SelectSource::Query { relation, .. }, fields, .. } = statement else {
            return Ok(None);
        };
        let (graph, plan) =
            self.position.planner.query(&relation, self.is_whole().then_some(self.time()), self.statistics())?;
        self.migrate(Migration { graph, views: vec![(id, plan)], ..Migration::default() }, None);
        self.wait_until(|rig| rig.history.contains_key(&id));
        self.migrate(Migration { dropped_views: vec![id], ..Migration::default() }, None);
        Ok(Some((fields.iter().map(|field| field.ty).collect(), self.history[&id][&self.time()].clone())))
    }

    /// Sends every replica a tick at `time` that holds `batches`. It does not wait for the views to complete that time.
    pub fn tick(&mut self, time: CommitTime, batches: &[Batch]) {
        let encode = |batch: &Batch| {
            let table = self.table(&batch.table);
            (table.id, batch.op, batch.to_chunk(table))
        };
        let mut batches = batches.iter().map(encode).collect_vec();
        for (table, mut lease) in std::mem::take(&mut self.due_leases) {
            lease.push(time.as_event_time().0.into());
            let rows = Chunk::from_rows(&table.layouts(), [(lease, 1)]);
            batches.extend(self.catalog().table(table.id).map(|table| (table.id, Op::Upsert, rows)));
        }
        std::mem::take(&mut self.due_drops)
            .into_iter()
            .for_each(|drops| self.append(Entry::Migration(Box::new(drops), None)));
        for replica in std::mem::take(&mut self.due_checkpoints).into_iter().unique() {
            self.begin_checkpoint(replica);
        }
        self.due_purge.take().into_iter().for_each(|purge| self.append(Entry::Purge(purge)));
        self.append(Entry::Tick(time, batches));
        self.position.time = time;
        self.backfill();
    }

    /// Waits for every view to complete the last tick.
    pub fn settle(&mut self) -> &History {
        self.wait_until(|rig| {
            let is_applied = rig.replicas.iter().all(|replica| replica.applied == rig.time());
            is_applied && rig.running.difference(&rig.may_fail).all(|&view| rig.has_completed(view, rig.time()))
        });
        &self.history
    }

    /// Workers publish their counts now and then. Those that mention a table made after settling include every tick.
    pub fn stats(&mut self) -> Vec<WorkerStats> {
        self.settle();
        let marker = format!("marker_{}", self.catalog().version());
        self.define(&format!("CREATE TABLE {marker} (unused int) WITH (replicated = true)")).expect("the name is free");
        let marker = Node::Table(self.table(&marker).clone()).id();
        loop {
            let stats = self.replicas.iter().flat_map(|replica| &replica.engines).flat_map(Engine::stats);
            let fresh = stats.filter(|worker| worker.nodes.iter().any(|it| it.node == marker)).collect_vec();
            if fresh.len() == self.replicas.iter().map(|replica| replica.size.workers()).sum::<usize>() {
                return fresh;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Returns the table called `name`, which must exist.
    pub fn table(&self, name: &str) -> &Table {
        self.catalog().get(name).and_then(Item::as_table).expect("the table exists")
    }

    /// Made-up statistics, which change with the catalog. No statistics, however wrong, may change an answer.
    fn statistics(&self) -> Statistics {
        let Some(seed) = self.statistics_seed else { return Statistics::new() };
        let dice = Dice::new(seed ^ self.catalog().version());
        // Every value but one is rare. The other figures of a seed do not depend on which.
        let shares = |table: &Table| {
            let mut hash = [TableStatistics::SEED];
            deltaflow_model::Column::from(vec![seed as i64 % 3]).mix_into(&mut hash);
            vec![[(TableStatistics::fingerprint(hash[0]), TableStatistics::WHOLE / 8)].into(); table.fields.len()]
        };
        let figures = |table: &Table| {
            let rows = dice.pick(&[0, 3, 1000, 40_000, 5_000_000]);
            let distinct = table.fields.iter().map(|_| rows.min(dice.pick(&[1, 10, 10_000, u64::MAX]))).collect();
            TableStatistics {
                rows,
                changes_per_minute: dice.pick(&[0, 1000, 20_000_000]),
                distinct,
                shares: shares(table),
            }
        };
        self.catalog().tables().map(|table| (table.id, figures(table))).collect()
    }

    fn change_catalog(&mut self, change: &CatalogChange) -> Result<()> {
        self.position.catalog.apply(change)?;
        let migration = self.position.planner.follow(&self.position.catalog);
        self.migrate(migration, Some(self.position.held(self.replicas[0].place)));
        Ok(())
    }

    /// Takes the sliced backfills a step further, at the time of the last tick.
    fn backfill(&mut self) {
        let Some(random) = self.slices.as_mut().filter(|_| self.position.planner.has_backfills()) else { return };
        let place = self.replicas[0].place;
        let (slices, ended) = random.draw(&self.position.held(place), place.sharding.shards(), self.position.time);
        self.append(Entry::Slices(slices));
        if !ended.is_empty() {
            let change = CatalogChange { version: self.catalog().version(), edits: vec![Edit::FinishBackfills(ended)] };
            self.change_catalog(&change).expect("the version is the latest");
        }
    }

    fn is_whole(&self) -> bool {
        self.replicas[0].place.is_whole()
    }

    fn has_completed(&self, view: ViewId, time: CommitTime) -> bool {
        self.history.get(&view).is_some_and(|times| times.contains_key(&time))
    }

    fn migrate(&mut self, mut migration: Migration, held: Option<HeldNodes>) {
        self.running.extend(migration.views.iter().map(|(view, _)| view));
        self.running.retain(|view| !migration.dropped_views.contains(view));
        if !self.is_whole() {
            let dropped_tables = std::mem::take(&mut migration.dropped_tables);
            let dropped_views = std::mem::take(&mut migration.dropped_views);
            self.due_drops.push(Migration { dropped_tables, dropped_views, ..Migration::default() });
        }
        self.append(Entry::Migration(Box::new(migration), held));
    }

    fn append(&mut self, entry: Entry) {
        self.replicas.iter_mut().for_each(|replica| replica.follow(&entry));
        self.journal.push(entry);
    }

    fn wait_until(&mut self, done: impl Fn(&Self) -> bool) {
        while !done(self) {
            let reports = match self.network.next() {
                Some((replica, message)) => {
                    self.replicas[replica].engines[0].inbox().put(message);
                    self.reports.try_recv().ok()
                }
                None => self.reports.recv_timeout(TIMEOUT).ok().or_else(|| panic!("it hangs: {}", self.outstanding())),
            };
            reports.into_iter().for_each(|(replica, report)| self.handle_report(replica, report));
        }
    }

    fn outstanding(&self) -> String {
        let completed = |view| self.history.get(view).and_then(|times| times.keys().next_back().copied());
        let behind = self.running.iter().map(|view| (view, completed(view))).filter(|&(_, at)| at != Some(self.time()));
        let replica = |replica: &Replica| {
            let checkpoint = replica.taking.as_ref().map(|it| (it.position.time, it.states.keys().collect_vec()));
            format!("\n  applied {}, sent before {}, checkpoint {checkpoint:?}", replica.applied, replica.sent_before)
        };
        format!(
            "at {}, views behind {:?}{}",
            self.time(),
            behind.collect_vec(),
            self.replicas.iter().map(replica).join("")
        )
    }

    fn handle_report(&mut self, from: usize, report: EngineReport) {
        const ASKED: &str = "each worker answers once for each checkpoint";
        let replica = &mut self.replicas[from];
        match report {
            EngineReport::Completed { time, views } => {
                for (view, changes) in views {
                    let Changes { rows, errors } = changes.into_changes();
                    assert!(replica.place.is_owner_of(view), "{view:?} was reported by {:?}", replica.place);
                    let times = self.history.entry(view).or_default();
                    let changes = Changes { rows: rows.sort(&[]), errors };
                    let is_in_order = times.contains_key(&time) || times.keys().next_back() < Some(&time);
                    assert!(is_in_order, "{view:?} completed {time} out of order");
                    assert!(
                        *times.entry(time).or_insert(changes.clone()) == changes,
                        "replicas differ on {view:?} at {time}"
                    );
                }
            }
            EngineReport::Applied(time) => replica.applied = time,
            EngineReport::Growing(..) | EngineReport::Backfills(_) => {}
            EngineReport::Exchanged { sent_before, .. } => replica.sent_before = sent_before,
            EngineReport::Message { to, message } => {
                self.network.send(
                    from,
                    to,
                    self.replicas.iter().positions(|replica| replica.place.shard == to),
                    &message,
                );
            }
            EngineReport::Checkpoint { worker, state, .. } => {
                drop(replica.taking.as_mut().expect(ASKED).states.insert(worker, state))
            }
            EngineReport::CheckpointAbandoned { .. } => replica.taking.as_mut().expect(ASKED).abandoned += 1,
            EngineReport::PartialCheckpoint { .. } => unreachable!("no partial checkpoint is asked for"),
            EngineReport::ViewsFailed(views) if views.iter().all(|(view, _)| self.may_fail.contains(view)) => {}
            EngineReport::ViewsFailed(views) => panic!("views failed: {views:?}"),
            EngineReport::Failed(reason) => panic!("the engine failed: {reason}"),
        }
    }
}

impl Position {
    fn held(&self, place: Place) -> HeldNodes {
        HeldNodes::for_backfills(self.planner.backfilling(), place.sharding)
    }
}

impl Batch {
    fn to_chunk(&self, table: &Table) -> Chunk {
        let mut scratch = Vec::new();
        let mut value = |text: &Option<String>, ty| match text {
            Some(text) => text::parse(text, ty, &mut scratch).expect("the value suits its column").to_value(),
            None => Value::Null,
        };
        let mut row = |texts: &[Option<String>]| {
            texts.iter().zip_eq(&table.fields).map(|(text, field)| value(text, field.ty)).collect_vec()
        };
        Chunk::from_rows(&table.layouts(), self.rows.iter().map(|texts| (row(texts), 1)))
    }
}
