//! Takes the rows that a purge has retracted out of the state that checkpoints save.
//!
//! A retraction only hides its row, until a merge happens to bring the two together. So each arrangement that depends on the
//! purged table is merged once it has had the retractions. See `journal/erasing-purged-values.md`.
//!
//! Invariant: this changes no arrangement's content, so workers need not agree on when they do it.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_ir::{Node, NodeId};
use deltaflow_model::{CommitTime, TableId};

use super::running::RunningGraph;

/// Merges of about this much state begin in each round, which is less than the merge thread gets through meanwhile.
const BYTES_PER_ROUND: usize = 16 << 20;

/// The state that one worker has yet to merge.
#[derive(Default)]
pub(super) struct PendingErasure {
    /// The tables that have been purged since the last round.
    pub(super) tables: BTreeSet<TableId>,
    /// The nodes, each with the time that it must first complete.
    nodes: BTreeMap<NodeId, CommitTime>,
    /// How far earlier rounds have gone beyond their share.
    excess_bytes: usize,
}

impl PendingErasure {
    /// Starts the merges that are due. Call it about once a second.
    pub(super) fn advance(&mut self, running: &RunningGraph) {
        if !self.tables.is_empty() {
            // Each node comes after its inputs.
            let mut affected = BTreeSet::new();
            for id in running.graph.reachable(running.graph.iter().map(|(id, _)| id)) {
                let node = running.graph.node(id);
                let is_purged = matches!(node, Node::Table(table) if self.tables.contains(&table.id));
                if is_purged || node.inputs().into_iter().any(|input| affected.contains(&input)) {
                    affected.insert(id);
                }
            }
            self.nodes.extend(affected.into_iter().map(|id| (id, running.now)));
            self.tables.clear();
        }
        self.excess_bytes = self.excess_bytes.saturating_sub(BYTES_PER_ROUND);
        self.nodes.retain(|id, &mut purged_by| {
            let Some(node) = running.nodes.get(id) else { return false };
            if node.outlet().frontier() <= purged_by || self.excess_bytes >= BYTES_PER_ROUND {
                return true;
            }
            let begun = Vec::from_iter(node.arrangements.values().filter(|it| it.erase_undone_rows(running.now)));
            self.excess_bytes += begun.iter().map(|arrangement| arrangement.size().bytes).sum::<usize>();
            begun.len() < node.arrangements.len()
        });
    }
}
