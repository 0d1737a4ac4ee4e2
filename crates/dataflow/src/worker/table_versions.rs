//! Lets a table gain columns or get another retention, while the views that were planned before go on as if it had not.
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

use std::rc::Rc;

use deltaflow_ir::{Node, NodeId};
use deltaflow_model::Table;

use super::Worker;
use super::snapshots::ContentReader;
use crate::operators;
use crate::wiring::{Backfill, Harness, Inlet, Meter, Outlet, Running, Subscription};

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

impl Worker {
    /// The rows with which a table's node begins, if another version of the table is running.
    pub(super) fn rows_of_other_version(&mut self, table: &Table, meter: &Rc<Meter>) -> Option<Rc<Subscription>> {
        let &(source, _) = self.tables.get(&table.id)?;
        let other = self.table_of(source).clone();
        let table = table.clone();
        let now = self.now;
        // Keep the source running, since it may be dropped at this very time, before it has completed the time.
        let running = self.nodes[&source].running.clone();
        let reshape: ContentReader = Box::new(move |state, _| {
            drop(running);
            let rows = operators::table_content(&other, &state(source), now);
            Box::new(rows.map(move |rows| table.fit(rows)))
        });
        let (backfill, rows) = Backfill::open(&mut self.scheduler, now, meter);
        let sources = std::iter::once((source, &self.nodes[&source]));
        self.snapshots.backfill(backfill, reshape, now, sources);
        Some(rows)
    }

    /// Connects a table's new node, which reads from `sent`. Returns whether it is the latest version of the table, and
    /// so the one that batches go to.
    pub(super) fn feed_table(&mut self, node: NodeId, sent: Rc<Outlet>) -> bool {
        let id = self.table_of(node).id;
        let version = self.table_of(node).version();
        match self.tables.get(&id) {
            Some(&(latest, _)) if self.table_of(latest).version() > version => {
                self.relay(latest, node, sent);
                return false;
            }
            Some((former, its_sent)) => {
                // The former version's input may be in the middle of a leap, and the relay may be dropped at once.
                its_sent.advance_to(self.now.next());
                let former = *former;
                let its_sent = Rc::clone(its_sent);
                self.redirect_relays(former, node);
                self.relay(node, former, its_sent);
            }
            None => {}
        }
        self.tables.insert(id, (node, sent));
        true
    }

    /// Extends `roots` with the newer versions of tables from which the nodes that they need are fed.
    pub(super) fn with_followed(&self, mut roots: Vec<NodeId>) -> Vec<NodeId> {
        if !self.relays.is_empty() {
            let source = |node: &NodeId| self.relays.get(node).map(|relay| relay.source);
            let needed = self.graph.reachable(roots.iter().copied());
            roots.extend(needed.iter().flat_map(|node| std::iter::successors(source(node), source)));
        }
        roots
    }

    /// Stops the former sources of relays that have sent all that was wanted of them.
    pub(super) fn release_former_sources(&mut self) {
        self.relays.values_mut().for_each(|relay| relay.former_sources.retain(|(changes, _)| !changes.is_closed()));
    }

    /// Has the relays that read the `former` version read the `newest` from the next tick on.
    fn redirect_relays(&mut self, former: NodeId, newest: NodeId) {
        for relay in self.relays.values_mut().filter(|relay| relay.source == former) {
            let changes = self.nodes[&newest].outlet().subscribe(self.now.next());
            relay.running.add_inlet(Inlet::new(0, Rc::clone(&changes), None));
            let ending = std::mem::replace(&mut relay.changes, changes);
            ending.end_at(self.now.next());
            relay.former_sources.push((ending, self.nodes[&former].running.clone()));
            relay.source = newest;
        }
    }

    fn relay(&mut self, source: NodeId, follower: NodeId, sent: Rc<Outlet>) {
        let changes = self.nodes[&source].outlet().subscribe(self.now.next());
        let inlet = Inlet::new(0, Rc::clone(&changes), None);
        let narrow = Box::new(operators::Narrow { width: self.table_of(follower).fields.len() });
        let running =
            self.scheduler.launch(Harness::new(narrow, vec![inlet], self.now, Rc::default()).sending_to(sent));
        self.relays.insert(follower, Relay { source, changes, former_sources: Vec::new(), running });
    }

    fn table_of(&self, node: NodeId) -> &Table {
        let Node::Table(table) = self.graph.node(node) else { unreachable!("{node} is not a table") };
        table
    }
}
