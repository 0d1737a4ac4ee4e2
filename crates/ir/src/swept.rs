//! Says which operators store only the part of their input that matters soonest, and find the rest by *sweeping* for it.
//!
//! Key tables are in memory, and a restart reads all of them anyway. A schedule of all their deadlines, or a top-k's list
//! of all their rows, would be a second copy of them. See `journal/sweeps.md` and `journal/reserves.md`.

use std::collections::BTreeSet;

use deltaflow_scalar::Expr;

use crate::{Graph, Losers, Node, NodeId, Ranking, Route};

impl Graph {
    /// Whether the node `id` is a temporal filter or a top-k that sweeps for its input.
    ///
    /// A window on a table's event time does not. It holds only recent rows, and windows of all lengths share those.
    pub fn sweeps(&self, id: NodeId) -> bool {
        match self.node(id) {
            &Node::Temporal { input } => self.can_be_swept(input) && self.is_dated_by_deadline(input),
            &Node::SharedTemporal { longer, .. } => self.sweeps(longer),
            Node::Top { input, top } => {
                let keeps_all = top.losers == Losers::Kept && top.ranking == Ranking::RowNumber;
                keeps_all && input.route == Route::Stay && self.can_be_swept(input.node)
            }
            _ => false,
        }
    }

    /// Whether a worker can cheaply compute its share of the node's rows again. They must come from a key table, through
    /// maps, temporal filters and joins that look rows up in other key tables or in small tables. A sweep begins at the
    /// last of the nodes on that path which stores its rows.
    pub fn can_be_swept(&self, mut id: NodeId) -> bool {
        let mut is_stored = false;
        loop {
            id = match self.node(id) {
                Node::Map { input, map } if !map.filter.iter().chain(&map.project).any(Expr::is_costly) => *input,
                Node::Temporal { input } | Node::SharedTemporal { input, .. } | Node::Matched { input, .. } => *input,
                &Node::Join { left, right, .. } if self.is_cheap_to_probe(right) && self.keeps_in_step(right) => left,
                Node::Arrange { input, .. } if is_stored || self.keeps_in_step(id) => {
                    is_stored = true;
                    input.node
                }
                _ => return self.is_key_table(id) && (is_stored || self.keeps_in_step(id)),
            };
        }
    }

    fn is_key_table(&self, id: NodeId) -> bool {
        match self.node(id) {
            Node::Table(table) => !table.key.is_empty() && !table.is_streamed,
            Node::Top { top, .. } => top.stores_one_row_per_group(),
            _ => false,
        }
    }

    /// Whether the node is a key table, some of the rows and columns of one, or small enough to be copied to many workers.
    fn is_cheap_to_probe(&self, id: NodeId) -> bool {
        let Node::Arrange { input, .. } = self.node(id) else { return self.is_key_table(id) };
        let route = if let Route::Across { route, .. } = &input.route { route } else { &input.route };
        let copied = if let Node::Map { input, .. } = self.node(input.node) { *input } else { input.node };
        matches!(route, Route::All | Route::Cover(_)) || *route == Route::Stay && self.is_key_table(copied)
    }

    /// Whether the node's stored rows are the sum of its changes at every step. State hides a row as soon as it has expired,
    /// but during a leap of the clock another shard retracts it only at the end.
    fn keeps_in_step(&self, id: NodeId) -> bool {
        let expiry = match self.node(id) {
            Node::Arrange { expiry, .. } => *expiry,
            Node::Top { top, .. } => top.expiry,
            _ => None,
        };
        expiry.is_none() || self.round(id) == 0
    }

    /// Whether the lifetime in the last two columns of the node `id` depends on anything but the event times of tables.
    fn is_dated_by_deadline(&self, id: NodeId) -> bool {
        let width = self.layouts(id).len();
        let mut unvisited = BTreeSet::from([(id, width - 2), (id, width - 1)]);
        let mut visited = BTreeSet::new();
        while let Some((id, column)) = unvisited.pop_first() {
            if !visited.insert((id, column)) {
                continue;
            }
            match self.node(id) {
                Node::Table(table) if table.event_time == Some(column) => {}
                Node::Map { input, map } => {
                    unvisited.extend(map.project[column].columns().into_iter().map(|at| (*input, at)))
                }
                &Node::Join { left, right, .. } => {
                    let in_right = column.checked_sub(self.layouts(left).len());
                    unvisited.insert(in_right.map_or((left, column), |at| (right, at)));
                }
                node @ (Node::Temporal { .. }
                | Node::SharedTemporal { .. }
                | Node::Arrange { .. }
                | Node::Matched { .. }
                | Node::Top { .. }) => {
                    unvisited.insert((node.inputs()[0], column));
                }
                _ => return true,
            }
        }
        false
    }
}
