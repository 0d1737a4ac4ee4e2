//! Feeds the tables, and lets a table gain columns or get another retention, while the views that were planned before go
//! on as if it had not.
//!
//! A node is identified by what it computes, so the altered table is a new node. It starts from the rows of the old node,
//! and receives the table's batches from then on. The old node stays for as long as any view reads it, and is fed the
//! new node's changes. It cannot be fed the batches, since only the whole of a row says whether a delete matches it.
//!
//! ```text
//!  sent ─▶ t (a, b, c) ─▶ new views
//!              └─ narrow ─▶ t (a, b) ─▶ old views
//! ```
//!
//! When the table is altered again, every old version is fed from the newest from the next tick on, so that those in between
//! can be dropped.
//!
//! See `journal/adding-a-column.md`.

use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_ir::{Node, NodeId};
use deltaflow_model::{Chunk, CommitTime, Table, TableId};

use super::running::RunningGraph;
use super::snapshots::ContentReader;
use crate::operators;
use crate::wiring::{Backfill, Harness, Inlet, Meter, Outlet, Running, Subscription};

/// The inputs of one worker's tables.
#[derive(Default)]
pub(super) struct WorkerTables {
    /// The node of each table's latest version, and the outlet through which that is sent the table's batches.
    latest: BTreeMap<TableId, (NodeId, Rc<Outlet>)>,
    /// The relays, by the older version of a table that each feeds.
    pub(super) relays: BTreeMap<NodeId, Relay>,
}

/// Feeds an older version of a table from a newer one.
pub(super) struct Relay {
    source: NodeId,
    changes: Rc<Subscription>,
    /// The former sources, which are kept running until they have sent their last changes.
    former_sources: Vec<(Rc<Subscription>, Running)>,
    pub(super) running: Running,
}

impl Relay {
    /// Why the relay or one of its former sources has failed, if one has.
    pub(super) fn failure(&self) -> Option<&String> {
        self.running.failure().or_else(|| self.former_sources.iter().find_map(|(_, source)| source.failure()))
    }
}

impl WorkerTables {
    /// The node of each table's latest version.
    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.latest.values().map(|(node, _)| *node)
    }

    /// Sends each table its `rows` at `time`. A table steps even if it has none, since some of its rows may expire.
    pub(super) fn send(&self, running: &RunningGraph, time: CommitTime, mut rows: BTreeMap<TableId, Chunk>) {
        for (table, (node, sent)) in &self.latest {
            let rows = rows.remove(table).unwrap_or_else(|| Chunk::empty(running.graph.layouts(*node)));
            sent.send(time, &running.scheduler.pool().hold(rows));
        }
    }

    /// Promises that no table will be sent rows before `frontier`.
    pub(super) fn advance_to(&self, frontier: CommitTime) {
        self.latest.values().for_each(|(_, sent)| sent.advance_to(frontier));
    }

    /// Sends no more rows to these `tables` after `now`.
    pub(super) fn remove(&mut self, tables: &[TableId], now: CommitTime) {
        for (_, (_, sent)) in self.latest.extract_if(.., |table, _| tables.contains(table)) {
            // The table's input may be in the middle of a leap, which nothing would finish.
            sent.advance_to(now.next());
        }
    }

    /// The rows with which a table's node begins, if another version of the table is running.
    pub(super) fn rows_of_other_version(
        &self,
        running: &mut RunningGraph,
        table: &Table,
        meter: &Rc<Meter>,
    ) -> Option<Rc<Subscription>> {
        let &(source, _) = self.latest.get(&table.id)?;
        let other = table_of(running, source).clone();
        let table = table.clone();
        let now = running.now;
        // Keep the source running, since it may be dropped at this very time, before it has completed the time.
        let kept = running.nodes[&source].running.clone();
        let reshape: ContentReader = Box::new(move |state, _| {
            drop(kept);
            let rows = operators::table_content(&other, &state(source), now);
            Box::new(rows.map(move |rows| table.fit(rows)))
        });
        let (backfill, rows) = Backfill::open(&mut running.scheduler, now, meter);
        let sources = std::iter::once((source, &running.nodes[&source]));
        running.snapshots.backfill(backfill, reshape, now, sources);
        Some(rows)
    }

    /// Connects a table's new node, which reads from `sent`. Returns whether it is the latest version of the table, and
    /// so the one that batches go to.
    pub(super) fn feed_table(&mut self, running: &mut RunningGraph, node: NodeId, sent: Rc<Outlet>) -> bool {
        let id = table_of(running, node).id;
        let version = table_of(running, node).version();
        match self.latest.get(&id) {
            Some(&(latest, _)) if table_of(running, latest).version() > version => {
                self.relay(running, latest, node, sent);
                return false;
            }
            Some((former, its_sent)) => {
                // The former version's input may be in the middle of a leap, and the relay may be dropped at once.
                its_sent.advance_to(running.now.next());
                let former = *former;
                let its_sent = Rc::clone(its_sent);
                self.redirect_relays(running, former, node);
                self.relay(running, node, former, its_sent);
            }
            None => {}
        }
        self.latest.insert(id, (node, sent));
        true
    }

    /// Extends `roots` with the newer versions of tables from which the nodes that they need are fed.
    pub(super) fn with_followed(&self, running: &RunningGraph, mut roots: Vec<NodeId>) -> Vec<NodeId> {
        if !self.relays.is_empty() {
            let source = |node: &NodeId| self.relays.get(node).map(|relay| relay.source);
            let needed = running.graph.reachable(roots.iter().copied());
            roots.extend(needed.iter().flat_map(|node| std::iter::successors(source(node), source)));
        }
        roots
    }

    /// Stops the former sources of relays that have sent all that was wanted of them.
    pub(super) fn release_former_sources(&mut self) {
        self.relays.values_mut().for_each(|relay| relay.former_sources.retain(|(changes, _)| !changes.is_closed()));
    }

    /// Has the relays that read the `former` version read the `newest` from the next tick on.
    fn redirect_relays(&mut self, running: &RunningGraph, former: NodeId, newest: NodeId) {
        for relay in self.relays.values_mut().filter(|relay| relay.source == former) {
            let changes = running.nodes[&newest].outlet().subscribe(running.now.next());
            relay.running.add_inlet(Inlet::new(0, Rc::clone(&changes), None));
            let ending = std::mem::replace(&mut relay.changes, changes);
            ending.end_at(running.now.next());
            relay.former_sources.push((ending, running.nodes[&former].running.clone()));
            relay.source = newest;
        }
    }

    fn relay(&mut self, running: &mut RunningGraph, source: NodeId, follower: NodeId, sent: Rc<Outlet>) {
        let changes = running.nodes[&source].outlet().subscribe(running.now.next());
        let inlet = Inlet::new(0, Rc::clone(&changes), None);
        let narrow = Box::new(operators::Narrow { width: table_of(running, follower).fields.len() });
        let relay =
            running.scheduler.launch(Harness::new(narrow, vec![inlet], running.now, Rc::default()).sending_to(sent));
        self.relays.insert(follower, Relay { source, changes, former_sources: Vec::new(), running: relay });
    }
}

fn table_of(running: &RunningGraph, node: NodeId) -> &Table {
    let Node::Table(table) = running.graph.node(node) else { unreachable!("{node} is not a table") };
    table
}
