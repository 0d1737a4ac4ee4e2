//! Takes a purge's rows out of a table that is running.
//!
//! Invariant: the table gets the purge's deletes and the batches of its tick through one inlet, in that order. So a row
//! that the tick writes is never deleted in the place of the row that it replaces.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::{Purge, PurgeMethod};
use deltaflow_ir::{Node, NodeId};
use deltaflow_model::{Chunk, CommitTime, TableId};

use super::erasure::PendingErasure;
use super::running::RunningGraph;
use super::snapshots::ContentReader;
use super::tables::table_of;
use crate::operators::{self, Preparation};
use crate::wiring::{Backfill, Inlet};

/// The purges that one worker has been told of.
#[derive(Default)]
pub(super) struct WorkerPurges {
    /// The purges whose rows the next tick retracts.
    pub(super) due: BTreeMap<TableId, Arc<Purge>>,
    /// The purges that revise their tables, by the node of the revision.
    revising: BTreeMap<NodeId, Arc<Purge>>,
    pub(super) erasure: PendingErasure,
}

impl WorkerPurges {
    pub(super) fn note(&mut self, purge: Arc<Purge>) {
        match purge.method() {
            PurgeMethod::Retract if purge.is_erased() => _ = self.erasure.tables.insert(purge.table.id),
            PurgeMethod::Retract => {
                assert!(self.due.insert(purge.table.id, purge).is_none(), "a tick purges a table at most once")
            }
            PurgeMethod::Revise => _ = self.revising.insert(Node::Table((*purge.table).clone()).id(), purge),
            PurgeMethod::Rebuild => {}
        }
    }

    /// Leaves out those rows of the `source` that another version of its table, the `copy`, must lack.
    pub(super) fn filter(&self, running: &RunningGraph, source: NodeId, copy: NodeId) -> Preparation {
        let is_later = table_of(running, copy).revision > table_of(running, source).revision;
        match self.revising.get(&copy).filter(|_| is_later).cloned() {
            Some(purge) => Box::new(move |rows| purge.remove_from(&rows)),
            None => Box::new(|rows| rows),
        }
    }
}

/// Sends the table `node`, at the coming `time`, a delete of each row that it now holds and that the `purge` removes, and
/// then the rows that were `sent`.
pub(super) fn retract(
    running: &mut RunningGraph,
    node: NodeId,
    purge: Arc<Purge>,
    time: CommitTime,
    sent: Option<Chunk>,
) {
    let table = table_of(running, node).clone();
    let now = running.now;
    let search: ContentReader = Box::new(move |state, _| {
        let held = operators::table_content(&table, &state(node), now);
        Box::new(held.map(move |rows| purge.find_in(&rows).negate()).chain(sent))
    });
    let installed = &running.nodes[&node];
    let (backfill, changes) = Backfill::open(&mut running.scheduler, time, &installed.running.meter);
    installed.running.add_inlet(Inlet::new(0, changes, None));
    running.snapshots.backfill(backfill, search, now, std::iter::once((node, installed)));
}
