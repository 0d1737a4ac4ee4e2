//! One replica of one shard. Its engines all run in the test's process, and are joined by real sockets.

use std::collections::{BTreeMap, HashMap};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use deltaflow_dataflow::{
    Command, Engine, EngineReport, Install, MemoryBudget, Opening, Shape, TableSizes, WorkerState,
};
use deltaflow_ir::Place;
use deltaflow_model::{CommitTime, ViewId};
use deltaflow_plan::Migration;
use deltaflow_state::{DirectoryLoader, Lease, PageBlock, PageFile, Run};
use deltaflow_wire::Duplex;
use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Entry, Position};
use crate::dice::Dice;

/// The resources of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// The number of engines, each of which stands for one process.
    pub processes: usize,
    /// The number of worker threads in each process.
    pub threads: usize,
    /// The memory budget of all the processes together. State beyond it spills to disk.
    pub memory_bytes: usize,
    /// If this is set, every time reaches each operator in small pieces, in an order that follows from it.
    pub scramble_seed: Option<u64>,
    /// If this is set, key tables have tiny parts, and it decides at each start how soon they turn into runs. So each form
    /// restores its own checkpoints and the other's.
    pub key_table_seed: Option<u64>,
}

pub(super) struct Replica {
    pub(super) place: Place,
    pub(super) size: Size,
    /// One for each process.
    pub(super) engines: Vec<Engine>,
    pub(super) applied: CommitTime,
    pub(super) sent_before: CommitTime,
    pub(super) taking: Option<Checkpoint>,
    pub(super) taken: Option<Checkpoint>,
}

#[derive(Clone)]
pub(super) struct Checkpoint {
    pub(super) position: Position,
    /// How many entries of the journal it covers.
    pub(super) entries: usize,
    /// The views whose content is known as of then.
    pub(super) opened: Vec<ViewId>,
    pub(super) states: BTreeMap<usize, WorkerState>,
    /// How many workers abandoned the checkpoint.
    pub(super) abandoned: usize,
}

impl Size {
    /// Returns the size of a replica that has one process with this many worker threads.
    pub fn one_process(threads: usize) -> Self {
        Self { processes: 1, threads, memory_bytes: usize::MAX, scramble_seed: None, key_table_seed: None }
    }

    /// Returns the number of worker threads in all the processes.
    pub fn workers(self) -> usize {
        self.processes * self.threads
    }
}

impl Replica {
    /// Starts a replica, which sends its reports to `reports`, labelled with `name`.
    pub(super) fn start(
        place: Place,
        size: Size,
        from: Option<Checkpoint>,
        name: usize,
        reports: &mpsc::Sender<(usize, EngineReport)>,
    ) -> Self {
        let Size { processes, threads, memory_bytes, scramble_seed, key_table_seed } = size;
        let start_number = from.as_ref().map_or(0, |checkpoint| checkpoint.entries as u64);
        let key_tables = match key_table_seed {
            Some(seed) => {
                let dice = Dice::new(seed.wrapping_add(start_number));
                if dice.percent(50) {
                    TableSizes::TINY
                } else {
                    TableSizes::TINY.up_to([0, 2, 8, 30, 5000][dice.roll(5)])
                }
            }
            None => TableSizes::USUAL,
        };
        let memory = MemoryBudget::new(memory_bytes, std::env::temp_dir());
        let saved = from.iter().flat_map(|checkpoint| checkpoint.states.values());
        let saved = saved.map(|state| through_bytes(state.clone(), &memory)).collect_vec();
        let start = |(process, peers)| {
            let states = match saved.len() {
                0 => Vec::new(),
                workers if workers == size.workers() => saved[process * threads..][..threads].to_vec(),
                workers => {
                    let own = saved.iter().cloned().enumerate().skip(process).step_by(processes);
                    WorkerState::rescale(own.collect(), workers, threads)
                }
            };
            let memory = Arc::clone(&memory);
            let shape = Shape { place, memory, process, peers, scramble_seed, key_tables, ..Shape::alone(threads) };
            let reports = reports.clone();
            Engine::start(shape, states, move |report| drop(reports.send((name, report))))
        };
        let engines = mesh(processes).into_iter().enumerate().map(start).collect();
        let applied = Default::default();
        let sent_before = Default::default();
        let mut replica = Self { place, size, engines, applied, sent_before, taking: None, taken: from.clone() };
        if let Some(Checkpoint { position, opened, .. }) = from {
            replica.send(Command::Tick { time: position.time, batches: Vec::new() });
            position.catalog.prepared_purges().iter().for_each(|purge| replica.send(Command::Purge(purge.clone())));
            let install = Install { held: Some(position.held(place)), opening: Opening::Changes, ..Install::default() };
            replica.migrate(position.planner.everything(), install, &opened);
        }
        replica
    }

    pub(super) fn follow(&mut self, entry: &Entry) {
        match entry.clone() {
            Entry::Tick(time, batches) => self.send(Command::Tick { time, batches }),
            Entry::Migration(migration, held) => self.migrate(*migration, Install { held, ..Install::default() }, &[]),
            Entry::Slices(slices) => self.send(Command::Backfill(slices)),
            Entry::Purge(purge) => self.send(Command::Purge(purge)),
        }
    }

    pub(super) fn send(&mut self, command: Command) {
        self.engines[0].send(command);
    }

    fn migrate(&mut self, migration: Migration, install: Install, opened: &[ViewId]) {
        let Migration { graph, tables, indexes, views, dropped_tables, dropped_views } = migration;
        let opening = |view| if opened.contains(&view) { Opening::Changes } else { Opening::Content };
        let views = views.into_iter().map(|(view, plan)| (view, plan, opening(view))).collect();
        self.send(Install { graph, tables, indexes, views, ..install }.into());
        self.send(Command::Drop { tables: dropped_tables, views: dropped_views });
    }
}

fn mesh(processes: usize) -> Vec<Vec<Option<Duplex>>> {
    let mut peers: Vec<Vec<_>> = (0..processes).map(|_| (0..processes).map(|_| None).collect()).collect();
    for (this, that) in (0..processes).tuple_combinations() {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
        peers[this][that] = Some(listener.local_addr().and_then(TcpStream::connect).expect("it is listening").into());
        peers[that][this] = Some(listener.accept().expect("we have just connected").0.into());
    }
    peers
}

/// A state as it would come back from a checkpoint: in a file, from which each page is read when it is first needed.
fn through_bytes(mut state: WorkerState, memory: &Arc<MemoryBudget>) -> WorkerState {
    let file = PageFile::new(tempfile::tempfile().expect("a temporary file"), PathBuf::new());
    let mut start = 0;
    for (_, image) in &mut state.traces {
        let mut directories = HashMap::new();
        let mut reopen = |run: &Arc<Run>| {
            let PageBlock { headers, bodies } = PageBlock::new(run.pages()).expect("the pages can be read");
            file.handle.write_all_at(&bodies, start).expect("the disk has room");
            let pages = recoded(&headers).open(&Arc::new(Lease { file: Arc::clone(&file), start }));
            start += bodies.len() as u64;
            let Some(member) = run.membership() else {
                return Run::indexed(memory, pages, recoded(&run.indexes(1000))).expect("each page has an index");
            };
            let directory = directories.entry(Arc::as_ptr(&member.directory)).or_insert_with(|| {
                let stripes = member.directory.stripe_count();
                let mut copy = DirectoryLoader::new(memory, stripes);
                (0..stripes).for_each(|stripe| drop(copy.push(recoded(&member.directory.save_stripe(stripe).1))));
                copy
            });
            Run::listed(memory, pages, directory.member(member.id))
        };
        let runs = std::mem::take(image).into_runs();
        *image = runs.iter().map(|run| Arc::new(reopen(run))).collect_vec().into();
    }
    state
}

/// A copy of `value` that has been encoded and decoded.
fn recoded<T: Serialize + DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).expect("it encodes")).expect("it decodes")
}
