//! Lets an ad-hoc query of one key read a table through a copy that a view's join already keeps by that key.
//!
//! A stream that had rows before it had views gets no key of its own. A query of one of its parcels would read all of it,
//! although the joins have arranged it by parcel. So the query joins its literal with that arrangement instead.

use deltaflow_ir::{JoinKind, Node, NodeId, Route, RoutedInput};
use deltaflow_model::Value;
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::demand::Sharing;
use crate::exprs::{as_equality, opaque_columns};

impl Lowering<'_> {
    /// A node that has the columns of the node `table`, and has at least those of its rows that pass the `filter`.
    pub(super) fn narrowed_through_copy(&mut self, table: NodeId, filter: &[Expr]) -> NodeId {
        let Sharing::Existing(running) = self.context.sharing else { return table };
        let sides = filter.iter().filter_map(as_equality).flat_map(|(a, b, _)| [(a, b), (b, a)]);
        for (column, value) in sides {
            // An equality of a bare column is by representation, as a join's is.
            let (Some(column), Expr::Literal(value, ty)) = (column.stored_column(), value) else { continue };
            let arranged = |node, column, expiry| Node::Arrange {
                input: RoutedInput { node, route: Route::Hash(vec![column]) },
                key: vec![column],
                expiry,
                is_ordered: false,
            };
            let copy = arranged(table, column, self.facts[&table].expiry);
            if *value != Value::Null && running.contains(copy.id()) {
                let wanted = self.constant(&[*ty], vec![vec![value.clone()]]).node;
                let left = self.add(arranged(wanted, 0, None));
                let right = self.add(copy);
                let pairs = self.add(Node::Join { left, right, kind: JoinKind::Inner });
                let mut project = opaque_columns(self.graph.layouts(pairs));
                project.remove(0);
                return self.add(Node::Map { input: pairs, map: Map { filter: Vec::new(), project } });
            }
        }
        table
    }
}
