//! Publishes a snapshot of each index of each table at every tick, for lookups to read on other threads.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Graph, Node, NodeId, TableIndex};
use deltaflow_model::CommitTime;
use deltaflow_state::ArrangementReader;

use super::node::InstalledNode;
use crate::operators::StateRole;
use crate::wiring::Outlet;
use crate::{IndexSnapshot, TableSnapshots};

/// The indexes of tables, as one worker maintains them.
pub(super) struct WorkerIndexes {
    worker: usize,
    shared: TableSnapshots,
    /// The node of every index, including those that run only in other shards.
    nodes: BTreeMap<TableIndex, NodeId>,
    running: BTreeMap<TableIndex, RunningIndex>,
}

struct RunningIndex {
    outlet: Rc<Outlet>,
    reader: ArrangementReader,
    /// For each column of the table, its position in the index, unless those are the same.
    positions: Option<Arc<[usize]>>,
    /// The ticks that the index has yet to complete.
    pending: VecDeque<CommitTime>,
}

impl WorkerIndexes {
    pub(super) fn new(worker: usize, shared: TableSnapshots) -> Self {
        Self { worker, shared, nodes: BTreeMap::new(), running: BTreeMap::new() }
    }

    /// The nodes that must run for the indexes' sake.
    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.values().copied()
    }

    /// Replaces the indexes as of `now`. Those of their nodes that run in this shard are among the `installed`.
    pub(super) fn set(
        &mut self,
        nodes: BTreeMap<TableIndex, NodeId>,
        graph: &Graph,
        installed: &BTreeMap<NodeId, InstalledNode>,
        now: CommitTime,
    ) {
        for (index, running) in self.running.extract_if(.., |index, _| nodes.get(index) != self.nodes.get(index)) {
            running.outlet.never_waits.set(false);
            // An index that has only moved to a new node is replaced below, so that no probe finds it missing.
            if !nodes.contains_key(&index) {
                self.shared.end(self.worker, &index);
            }
        }
        for (index, node) in &nodes {
            let Some(node) = installed.get(node).filter(|_| !self.running.contains_key(index)) else { continue };
            let reader = node.arrangements[&StateRole::Output].reader(now);
            let stored = index.stored_columns(reader.format().layouts.len());
            let position = |column| stored.iter().position(|&at| at == column).expect("an index has every column");
            let positions = (!stored.is_sorted()).then(|| (0..stored.len()).map(position).collect());
            let running = RunningIndex { outlet: Rc::clone(node.outlet()), reader, positions, pending: [now].into() };
            self.running.insert(index.clone(), running);
            self.shared.begin(self.worker, index.clone());
        }
        // A table has a reader that keeps up, but another index may be read only by views that lag.
        let has_own_node = |index: &TableIndex| !matches!(graph.node(nodes[index]), Node::Table(_));
        self.running.iter().for_each(|(index, running)| running.outlet.never_waits.set(has_own_node(index)));
        self.nodes = nodes;
    }

    pub(super) fn tick(&mut self, time: CommitTime) {
        self.running.values_mut().for_each(|index| index.pending.push_back(time));
        self.shared.note_tick(self.worker, time);
    }

    /// Publishes the snapshots of the ticks that have been completed since the last call.
    pub(super) fn publish(&mut self) {
        for (name, index) in self.running.iter_mut().filter(|(_, index)| !index.pending.is_empty()) {
            let frontier = index.outlet.frontier();
            while let Some(time) = index.pending.pop_front_if(|time| *time < frontier) {
                let rows = Arc::new(index.reader.before(time.next()));
                self.shared.publish(
                    self.worker,
                    name,
                    time,
                    IndexSnapshot { rows, positions: index.positions.clone() },
                );
                index.reader.advance_to(time.next());
            }
            // A tick that takes many steps writes many runs, which must be free to merge meanwhile.
            if let Some(time) = index.pending.front() {
                index.reader.advance_to(time.next());
                index.reader.detach();
            }
        }
    }
}
