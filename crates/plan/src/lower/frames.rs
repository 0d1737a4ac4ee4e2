//! Lowers window functions and series, the operators that append columns to the rows of their one input.

use deltaflow_ir::{Framing, Node, Relation, RoutedInput};
use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::request::{Needed, columns_read, take_filters};
use super::stream::Stream;
use crate::exprs::intern;

impl Lowering<'_> {
    pub(super) fn lower_frames(&mut self, input: &Relation, framing: &Framing, mut request: Map) -> Stream {
        // Keep only the calls whose results are read.
        let mut columns = columns_read(&request);
        let wanted = columns.split_off(&input.width());
        if wanted.is_empty() {
            return self.lower(input, request);
        }
        let calls = wanted.iter().map(|column| framing.calls[column - input.width()]).collect();
        let framing = Framing { calls, ..framing.clone() };
        columns.extend(framing.columns());

        // Ties are broken by the columns that are kept, and all readers must see them broken alike.
        if self.repeated.contains(input) {
            columns.extend(0..input.width());
        }

        // A filter on the partition's columns removes whole partitions, so it can be pushed down.
        let filter = take_filters(&mut request, |column| framing.group.contains(&column));
        let mut needed = Needed::new(columns);
        let rows = self.lower(input, needed.request(input, filter));
        let mut rows = self.settle(&rows);

        // Restate the window over the columns of the input's node.
        let added = framing.calls.iter().zip(self.graph.layouts(rows.node).len()..);
        let added: Vec<Expr> = added.map(|(call, at)| Expr::Column(at, call.fold.ty(input.types()))).collect();
        let mut framing = framing.remap(|column| rows.settled_column(needed.position(column)));
        for column in std::mem::take(&mut framing.group) {
            intern(&mut framing.group, column);
        }
        let input = RoutedInput { node: rows.node, route: self.facts(&rows).route_to(&framing.group) };
        rows.node = self.add(Node::Window { input, framing });
        rows.map.project.extend(added);
        needed.0.extend(wanted);
        self.apply(rows, needed.relocate_map(&request))
    }

    pub(super) fn lower_series(&mut self, input: &Relation, count: usize, mut request: Map) -> Stream {
        let filter = take_filters(&mut request, |column| column < input.width());
        let mut needed = Needed::new(columns_read(&request).range(..input.width()).copied().chain([count]).collect());
        let rows = self.lower(input, needed.request(input, filter));
        let mut rows = self.settle(&rows);
        let number = Expr::Column(self.graph.layouts(rows.node).len(), Type::Int8);
        rows.node = self.add(Node::Series { input: rows.node, count: rows.settled_column(needed.position(count)) });
        rows.map.project.push(number);
        needed.0.push(input.width());
        self.apply(rows, needed.relocate_map(&request))
    }
}
