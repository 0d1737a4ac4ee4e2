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
        let joins = self.iter().filter(|(_, node)| matches!(node, Node::Join { .. }));
        let mut read: BTreeMap<_, _> = joins.map(|(id, _)| (id, BTreeSet::new())).collect();
        let inputs = self.iter().flat_map(|(_, node)| node.inputs().into_iter().map(move |input| (input, Some(node))));
        for (id, reader) in inputs.chain(roots.into_iter().map(|root| (root, None))) {
            let Some(columns) = read.get_mut(&id) else { continue };
            match reader {
                Some(Node::Map { map, .. }) => columns.extend(columns_read(map)),
                Some(Node::Failures { map, blame, .. }) => {
                    columns.extend(columns_read(map).chain(blame.iter().copied()));
                }
                _ => columns.extend(0..self.layouts(id).len()),
            }
        }
        read
    }
}

fn columns_read(map: &Map) -> impl Iterator<Item = usize> {
    map.filter.iter().chain(&map.project).flat_map(Expr::columns)
}
