//! Lets a table gain columns, while the views that were planned before go on as if it had not.
//!
//! A node is named by what it computes, so the wider table is a new node. It starts from the rows of the old one, and
//! takes over what is sent. The old node stays for as long as any view reads it, and follows the new one's changes:
//! what is sent would not do, since only the whole of a row says whether a delete finds it.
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
use super::background::Recipe;
use crate::operators;
use crate::wiring::{Harness, Inlet, Outlet, Running, Subscription};

/// Feeds the node of a table as it once was.
pub(super) struct Relay {
    source: NodeId,
    pub(super) running: Running,
}

impl Worker {
    /// The rows with which a table's node begins, if another of its shapes is running.
    pub(super) fn rows_of_other_shape(&mut self, table: &Table) -> Option<Rc<Subscription>> {
        let &(source, _) = self.tables.get(&table.id)?;
        let (other, table, now) = (self.shape(source).clone(), table.clone(), self.now);
        // It may be dropped at this very time, before it has got there.
        let running = self.nodes[&source].running.clone();
        let reshape: Recipe = Box::new(move |_, state, _| {
            drop(running);
            let rows = operators::table_content(&other, &state(source), now);
            Box::new(rows.map(move |rows| table.fit(rows)))
        });
        let outlet = Outlet::default();
        let rows = outlet.subscribe(now);
        let sources = std::iter::once((source, &self.nodes[&source]));
        self.background.read(reshape, now, sources, outlet, Rc::downgrade(&rows));
        Some(rows)
    }

    /// Has a table's new node fed through `sent`. Says whether it is the widest, and so the one that batches go to.
    pub(super) fn feed_table(&mut self, node: NodeId, sent: Rc<Outlet>) -> bool {
        let (id, width) = (self.shape(node).id, self.shape(node).fields.len());
        match self.tables.get(&id) {
            Some(&(widest, _)) if self.shape(widest).fields.len() > width => {
                self.relay(widest, node, sent);
                return false;
            }
            Some((former, its_sent)) => self.relay(node, *former, Rc::clone(its_sent)),
            None => {}
        }
        self.tables.insert(id, (node, sent));
        true
    }

    /// Adds to some `roots` the shapes that those under them follow.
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
        let narrow = Box::new(operators::Narrow { width: self.shape(follower).fields.len() });
        let running = self.agenda.launch(Harness::new(narrow, vec![changes], self.now, Rc::default()).sending_to(sent));
        self.relays.insert(follower, Relay { source, running });
    }

    fn shape(&self, node: NodeId) -> &Table {
        let Node::Table(table) = self.graph.node(node) else { unreachable!("{node} is not a table") };
        table
    }
}
