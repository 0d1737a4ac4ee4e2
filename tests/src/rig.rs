//! SQL in, changes out: the binder, the planner and an engine, with commit times that the test chooses.
//!
//! Nothing waits unless it says so, so ticks, new views and checkpoints overlap as they do in a cell.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use deltaflow_dataflow::{
    Changes, Command, Engine, Memory, Opening, Page, Report, Run, Shape, WorkerState, WorkerStats,
};
use deltaflow_model::{Chunk, CommitTime, Op, Result, Table, Type, Value, ViewId};
use deltaflow_plan::{Catalog, CatalogChange, Item, Migration, Planner, choose_plans};
use deltaflow_scalar::text;
use deltaflow_sql::{Source, Statement};
use itertools::Itertools;

/// Only a hung engine is silent for this long.
const PATIENCE: Duration = Duration::from_secs(300);

pub struct Rig {
    size: Size,
    /// One for each process of the cell.
    engines: Vec<Engine>,
    reports: mpsc::Receiver<Report>,
    position: Position,
    /// The views that the engine is to report on.
    running: BTreeSet<ViewId>,
    history: History,
    applied: CommitTime,
    checkpoint: Option<Checkpoint>,
}

/// Every view's changes at each time that it has completed.
pub type History = BTreeMap<ViewId, BTreeMap<CommitTime, Changes>>;

#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub processes: usize,
    /// In each process.
    pub threads: usize,
    /// For all the processes together. The rest of their state goes to disk.
    pub memory_bytes: usize,
}

impl Size {
    pub fn one_process(threads: usize) -> Self {
        Self { processes: 1, threads, memory_bytes: usize::MAX }
    }
}

/// Rows for a table, as text.
#[derive(Clone, Debug)]
pub struct Batch {
    pub table: String,
    pub op: Op,
    pub rows: Vec<Vec<Option<String>>>,
}

#[derive(Clone)]
struct Position {
    time: CommitTime,
    catalog: Catalog,
    planner: Planner,
}

struct Checkpoint {
    position: Position,
    /// The views whose content is known as of then.
    opened: Vec<ViewId>,
    states: BTreeMap<usize, WorkerState>,
    /// How many workers gave it up.
    abandoned: usize,
}

impl Rig {
    pub fn start(size: Size, time: CommitTime) -> Self {
        let (engines, reports) = start_engines(size, Vec::new());
        let position = Position { time, catalog: Catalog::default(), planner: Planner::default() };
        let (running, history) = Default::default();
        let mut rig =
            Self { size, engines, reports, position, running, history, applied: CommitTime(0), checkpoint: None };
        rig.tick(time, &[]);
        rig
    }

    pub fn catalog(&self) -> &Catalog {
        &self.position.catalog
    }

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
        change.edits.extend(choose_plans(&mut draft));
        self.position.catalog.apply(&change)?;
        let migration = self.position.planner.follow(&self.position.catalog);
        self.migrate(migration, &[]);
        Ok(())
    }

    /// Waits for the answer to a one-off query, and gives its types too. Gives nothing if it needs no dataflow.
    pub fn query(&mut self, id: ViewId, sql: &str) -> Result<Option<(Vec<Type>, Changes)>> {
        let statement = deltaflow_sql::parse(sql)?.remove(0).bind(self.catalog(), &[], self.time())?;
        let Statement::Select { source: Source::Query { relation, .. }, fields } = statement else { return Ok(None) };
        let (graph, plan) = self.position.planner.query(&relation, self.time())?;
        self.migrate(Migration { graph, views: vec![(id, plan)], ..Migration::default() }, &[]);
        self.wait_until(|rig| rig.history.contains_key(&id));
        self.migrate(Migration { dropped_views: vec![id], ..Migration::default() }, &[]);
        Ok(Some((fields.iter().map(|field| field.ty).collect(), self.history[&id][&self.time()].clone())))
    }

    pub fn tick(&mut self, time: CommitTime, batches: &[Batch]) {
        let encode = |batch: &Batch| {
            let table = self.table(&batch.table);
            (table.id, batch.op, batch.to_chunk(table))
        };
        let batches = batches.iter().map(encode).collect();
        self.engines[0].send(Command::Tick { time, batches });
        self.position.time = time;
    }

    /// Waits for every view to complete the last tick.
    pub fn settle(&mut self) -> &History {
        let is_complete =
            |rig: &Self, view: &ViewId| rig.history.get(view).is_some_and(|times| times.contains_key(&rig.time()));
        self.wait_until(|rig| rig.applied == rig.time() && rig.running.iter().all(|view| is_complete(rig, view)));
        &self.history
    }

    /// Asks for a checkpoint, in place of the last one.
    pub fn checkpoint(&mut self) {
        self.finish_checkpoint();
        let views = self.catalog().materialized_views().map(|view| view.id);
        let opened = views.filter(|view| self.history.contains_key(view)).collect_vec();
        self.engines[0].send(Command::Checkpoint { views: opened.clone() });
        self.checkpoint =
            Some(Checkpoint { position: self.position.clone(), opened, states: BTreeMap::new(), abandoned: 0 });
    }

    /// Drops the engine, and goes back to the last checkpoint. Says whether there was one to go back to.
    pub fn restore(&mut self) -> bool {
        let Some(Checkpoint { position, opened, states, .. }) = self.finish_checkpoint() else { return false };
        // What came later is reported again. What came before is not, so it must have been heard.
        let is_complete =
            |rig: &Self, view: &ViewId| !rig.running.contains(view) || rig.history[view].contains_key(&position.time);
        self.wait_until(|rig| opened.iter().all(|view| is_complete(rig, view)));
        self.history.retain(|view, times| {
            times.retain(|&time, _| time <= position.time);
            let was_dropped = view.0 < position.catalog.next_id() && position.catalog.view(*view).is_none();
            was_dropped || (opened.contains(view) && times.contains_key(&position.time))
        });

        self.engines.clear();
        (self.engines, self.reports) = start_engines(self.size, states.into_values().collect());
        (self.position, self.running, self.applied) = (position, BTreeSet::new(), CommitTime(0));
        self.tick(self.time(), &[]);
        self.migrate(self.position.planner.everything(), &self.history.keys().copied().collect_vec());
        true
    }

    pub fn stats(&self) -> Vec<WorkerStats> {
        self.engines.iter().flat_map(Engine::stats).collect()
    }

    pub fn workers(&self) -> usize {
        self.size.processes * self.size.threads
    }

    pub fn table(&self, name: &str) -> &Table {
        self.catalog().get(name).and_then(Item::as_table).expect("the table exists")
    }

    fn migrate(
        &mut self,
        Migration { graph, tables, views, dropped_tables, dropped_views }: Migration,
        opened: &[ViewId],
    ) {
        self.running.extend(views.iter().map(|(view, _)| view));
        self.running.retain(|view| !dropped_views.contains(view));
        let opening = |view| if opened.contains(&view) { Opening::Changes } else { Opening::Content };
        let views = views.into_iter().map(|(view, plan)| (view, plan, opening(view))).collect();
        self.engines[0].send(Command::Install { graph, tables, views });
        self.engines[0].send(Command::Drop { tables: dropped_tables, views: dropped_views });
    }

    fn finish_checkpoint(&mut self) -> Option<Checkpoint> {
        let workers = self.workers();
        self.wait_until(|rig| rig.checkpoint.as_ref().is_none_or(|it| it.abandoned + it.states.len() == workers));
        self.checkpoint.take().filter(|checkpoint| checkpoint.abandoned == 0)
    }

    fn wait_until(&mut self, done: impl Fn(&Self) -> bool) {
        while !done(self) {
            let report = self
                .reports
                .recv_timeout(PATIENCE)
                .unwrap_or_else(|_| panic!("the engine hangs: {}", self.outstanding()));
            self.hear(report);
        }
    }

    fn outstanding(&self) -> String {
        let completed = |view| self.history.get(view).and_then(|times| times.keys().next_back().copied());
        let behind = self
            .running
            .iter()
            .map(|view| (view, completed(view)))
            .filter(|&(_, time)| time != Some(self.time()))
            .collect_vec();
        let checkpoint = self.checkpoint.as_ref().map(|it| (it.position.time, it.states.keys().collect_vec()));
        format!(
            "at {}, applied {}, views behind {behind:?}, checkpoint so far {checkpoint:?}",
            self.time(),
            self.applied
        )
    }

    fn hear(&mut self, report: Report) {
        const ASKED: &str = "each worker answers once for each checkpoint";
        match report {
            Report::Completed { time, views } => {
                for (view, changes) in views {
                    let times = self.history.entry(view).or_default();
                    assert!(times.keys().next_back() < Some(&time), "{view:?} completed {time} out of order");
                    times.insert(time, changes);
                }
            }
            Report::Applied(time) => self.applied = time,
            Report::Checkpoint { worker, state, .. } => {
                drop(self.checkpoint.as_mut().expect(ASKED).states.insert(worker, state))
            }
            Report::CheckpointAbandoned { .. } => self.checkpoint.as_mut().expect(ASKED).abandoned += 1,
            Report::Parcel { .. } | Report::Sent { .. } => {}
            Report::Overflowed(views) => panic!("{views:?} changed by more than a view may at one time"),
            Report::Failed(reason) => panic!("the engine failed: {reason}"),
        }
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

/// The processes of a cell, though all in this one, joined by real sockets.
fn start_engines(
    Size { processes, threads, memory_bytes }: Size,
    restored: Vec<WorkerState>,
) -> (Vec<Engine>, mpsc::Receiver<Report>) {
    let mut peers: Vec<Vec<Option<TcpStream>>> =
        (0..processes).map(|_| (0..processes).map(|_| None).collect()).collect();
    for (this, that) in (0..processes).tuple_combinations() {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
        peers[this][that] = Some(listener.local_addr().and_then(TcpStream::connect).expect("it is listening"));
        peers[that][this] = Some(listener.accept().expect("we have just connected").0);
    }
    let memory = Memory::new(memory_bytes, std::env::temp_dir());
    let ((sender, reports), mut restored) =
        (mpsc::channel(), restored.into_iter().map(|state| through_bytes(state, &memory)));
    let start = |(process, peers)| {
        let (sender, states) = (sender.clone(), restored.by_ref().take(threads).collect());
        Engine::start(
            Shape { place: Default::default(), threads, memory: Arc::clone(&memory), process, peers },
            states,
            move |report| drop(sender.send(report)),
        )
    };
    (peers.into_iter().enumerate().map(start).collect(), reports)
}

/// A state as it would come back from a disk.
fn through_bytes(mut state: WorkerState, memory: &Arc<Memory>) -> WorkerState {
    let reread =
        |page: &Arc<Page>| postcard::from_bytes(&postcard::to_stdvec(page).expect("it encodes")).expect("it decodes");
    for run in state.traces.iter_mut().flat_map(|(_, runs)| runs) {
        let mut copy = Run::new(memory, run.bytes());
        run.pages().iter().for_each(|page| copy.push_page(reread(page)));
        *run = Arc::new(copy);
    }
    state
}
