//! Finds the output columns of each join that are actually read.
//!
//! A shared join is planned with all the columns of both sides, since any later view may need them. A join has no
//! state, so a worker can skip the columns that no view reads now, and start to produce them when one does. See
//! `journal/unread-columns.md`.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_scalar::{Expr, Map};

use crate::{Graph, Node, NodeId};

impl Graph {
    /// For each join, the columns that are read by other nodes, or by views that select from the `roots`.
    pub fn columns_read_of_joins(&self, roots: impl IntoIterator<Item = NodeId>) -> BTreeMap<NodeId, BTreeSet<usize>> {
        let all = |id: NodeId| 0..self.layouts(id).len();
        let mut read: BTreeMap<NodeId, BTreeSet<usize>> = self.iter().map(|(id, _)| (id, BTreeSet::new())).collect();
        read.extend(roots.into_iter().filter(|&root| self.contains(root)).map(|root| (root, all(root).collect())));

        // Visit each node after all its readers. A column that a map only copies is read if the copy is.
        for id in self.reachable(self.iter().map(|(id, _)| id)).into_iter().rev() {
            for input in self.node(id).inputs() {
                let columns: Vec<usize> = match self.node(id) {
                    Node::Map { map, .. } => columns_read(map, |copy| read[&id].contains(&copy)).collect(),
                    Node::Failures { map, blame, .. } => columns_read(map, |_| true).chain(blame.clone()).collect(),
                    _ => all(input).collect(),
                };
                read.entry(input).or_default().extend(columns);
            }
        }
        read.retain(|&id, _| matches!(self.node(id), Node::Join { .. }));
        read
    }
}

/// The input columns that `map` reads, given which of the columns that it merely copies are wanted.
pub fn columns_read(map: &Map, is_wanted: impl Fn(usize) -> bool) -> impl Iterator<Item = usize> {
    let needed =
        map.project.iter().enumerate().filter(move |&(at, expr)| !matches!(expr, Expr::Column(..)) || is_wanted(at));
    map.filter.iter().chain(needed.map(|(_, expr)| expr)).flat_map(Expr::columns)
}
