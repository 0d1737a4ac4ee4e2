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
    pub(super) running: Running,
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
                self.relay(node, *former, Rc::clone(its_sent));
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

    fn relay(&mut self, source: NodeId, follower: NodeId, sent: Rc<Outlet>) {
        let changes = Inlet::new(0, self.nodes[&source].outlet().subscribe(self.now.next()), None);
        let narrow = Box::new(operators::Narrow { width: self.table_of(follower).fields.len() });
        let running =
            self.scheduler.launch(Harness::new(narrow, vec![changes], self.now, Rc::default()).sending_to(sent));
        self.relays.insert(follower, Relay { source, running });
    }

    fn table_of(&self, node: NodeId) -> &Table {
        let Node::Table(table) = self.graph.node(node) else { unreachable!("{node} is not a table") };
        table
    }
}
