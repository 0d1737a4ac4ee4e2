//! Says which temporal filters keep only their next changes, and find the later ones by *sweeping* a table.
//!
//! A table with a primary key is in memory, and a restart reads all of it anyway. A deadline in one of its rows may be days
//! away, so a schedule of all the deadlines would be a second copy of the table. See `journal/sweeps.md`.

use std::collections::BTreeSet;

use deltaflow_scalar::Expr;

use crate::{Graph, Node, NodeId};

impl Graph {
    /// The table that the node `id` sweeps, if it is a temporal filter that does. Only maps and other temporal filters lie
    /// between the two.
    ///
    /// A window on the table's event time is not swept. It holds only recent rows, and windows of all lengths share those.
    pub fn swept_table(&self, id: NodeId) -> Option<NodeId> {
        let mut node = match *self.node(id) {
            Node::Temporal { input } => input,
            Node::SharedTemporal { longer, .. } => return self.swept_table(longer),
            _ => return None,
        };
        // Follow the columns from which the lifetime is computed down to the table.
        let width = self.layouts(node).len();
        let mut dates = BTreeSet::from([width - 2, width - 1]);
        loop {
            node = match self.node(node) {
                Node::Map { input, map } if !map.filter.iter().chain(&map.project).any(Expr::is_costly) => {
                    dates = dates.iter().flat_map(|&date| map.project[date].columns()).collect();
                    *input
                }
                Node::Temporal { input } | Node::SharedTemporal { input, .. } => *input,
                Node::Table(table) if !table.key.is_empty() && !table.is_streamed => {
                    return dates.iter().any(|&date| Some(date) != table.event_time).then_some(node);
                }
                _ => return None,
            };
        }
    }
}
