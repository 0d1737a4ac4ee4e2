//! Several engines in this process, joined by real sockets as the processes of a replica are.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, mpsc};

use deltaflow_dataflow::{Command, Engine, EngineReport, MemoryBudget, Shape, WorkerState};
use deltaflow_model::{CommitTime, ValueRef, ViewId};

use crate::recompute::Rows;

pub(crate) struct Replica {
    engines: Vec<Engine>,
    workers: usize,
    reports: mpsc::Receiver<EngineReport>,
}

impl Replica {
    pub(crate) fn start(
        processes: usize,
        threads: usize,
        memory: &Arc<MemoryBudget>,
        restored: Vec<WorkerState>,
    ) -> Self {
        let mut peers: Vec<Vec<_>> = (0..processes).map(|_| (0..processes).map(|_| None).collect()).collect();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        for (caller, callee) in (0..processes).flat_map(|caller| (0..caller).map(move |callee| (caller, callee))) {
            peers[caller][callee] = Some(TcpStream::connect(listener.local_addr().unwrap()).unwrap().into());
            peers[callee][caller] = Some(listener.accept().unwrap().0.into());
        }
        let (sender, reports) = mpsc::channel();
        let mut restored = restored.into_iter();
        let start = |(process, peers)| {
            let sender = sender.clone();
            let states = restored.by_ref().take(threads).collect();
            Engine::start(
                Shape { memory: Arc::clone(memory), process, peers, ..Shape::alone(threads) },
                states,
                move |report| drop(sender.send(report)),
            )
        };
        Self { engines: peers.into_iter().enumerate().map(start).collect(), workers: processes * threads, reports }
    }

    pub(crate) fn send(&mut self, command: Command) {
        self.engines[0].send(command);
    }

    pub(crate) fn next_report(&self) -> EngineReport {
        self.reports.recv().unwrap()
    }

    /// The most bytes that any operator has queued on any worker, as of the latest statistics.
    pub(crate) fn longest_queue_bytes(&self) -> usize {
        let workers = self.engines.iter().flat_map(Engine::stats);
        workers.flat_map(|worker| worker.nodes).map(|node| node.waiting_bytes).max().unwrap_or(0)
    }

    pub(crate) fn lose_last_process(&mut self) {
        self.engines.pop();
    }

    /// Adds each view's changes at `now` to its content.
    pub(crate) fn await_views(&self, now: CommitTime, contents: &mut BTreeMap<ViewId, Rows>) {
        let mut awaited: BTreeSet<_> = contents.keys().copied().collect();
        while !awaited.is_empty() {
            let (time, views) = match self.next_report() {
                EngineReport::Completed { time, views } => (time, views),
                EngineReport::Failed(why) => panic!("{why}"),
                EngineReport::ViewsFailed(views) => panic!("{views:?}"),
                _ => continue,
            };
            for (view, changes) in views {
                let changes = changes.into_changes();
                assert!(time == now && awaited.remove(&view), "{view:?} was reported at {time}, out of turn");
                assert_eq!(changes.rows.consolidate().len(), changes.rows.len());
                let content = contents.get_mut(&view).unwrap();
                for (row, diff) in changes.rows.diffs().iter().enumerate() {
                    *content.entry(changes.rows.row(row).map(ValueRef::to_value).collect()).or_default() += diff;
                }
                content.retain(|_, copies| *copies != 0);
            }
        }
    }

    pub(crate) fn checkpoint(mut self, views: Vec<ViewId>) -> Vec<WorkerState> {
        self.send(Command::Checkpoint { views, fallback: Default::default() });
        let mut states = BTreeMap::new();
        while states.len() < self.workers {
            if let EngineReport::Checkpoint { worker, state, .. } = self.next_report() {
                states.insert(worker, state);
            }
        }
        states.into_values().collect()
    }
}
