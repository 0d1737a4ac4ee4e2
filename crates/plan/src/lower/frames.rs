//! Lowers window functions and series, the operators that append columns to the rows of their one input.

use deltaflow_ir::{Fold, Framed, Framing, Node, Operator, Relation, RoutedInput};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::request::{Needed, columns_read, guards, take_filters};
use super::stream::Stream;
use crate::exprs::{can_fail, intern};
use crate::ties::tie_breakers;

impl Lowering<'_> {
    pub(super) fn lower_frames(&mut self, input: &Relation, framing: &Framing, mut request: Map) -> Stream {
        // Keep only the calls whose results are read.
        let mut columns = columns_read(&request);
        let wanted = columns.split_off(&input.width());
        if wanted.is_empty() {
            return self.lower(input, request);
        }
        let calls = wanted.iter().map(|column| framing.calls[column - input.width()]).collect();
        let mut framing = Framing { calls, ..framing.clone() };
        columns.extend(framing.columns());

        // Add the columns that break ties.
        let read = columns.clone();
        if let Some(ties) = as_of_ties(input, &framing) {
            columns.extend(ties.iter().map(|key| key.column));
            framing.order.extend(ties);
        } else if framing.tells_ties_apart() {
            columns.extend(tie_breakers(input, &framing.keys(), &read));
        }
        let input = &if columns == read { input.clone() } else { self.without_unread_failures(input, &read) };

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
        if request.filter.iter().any(Expr::can_fail) && can_fail(input) {
            let own = request.filter.iter().filter(|term| term.columns().iter().all(|&at| at < input.width()));
            request.filter.extend(guards(&Vec::from_iter(own.cloned())));
        }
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

/// If `framing` is an as-of join, returns the terms that break the ties among its inner rows.
///
/// Such a join takes the last marked row of a union, whose last branch has the inner rows. With their columns in
/// descending order, that is the row which the subquery's `LIMIT 1` would take.
fn as_of_ties(input: &Relation, framing: &Framing) -> Option<Vec<SortKey>> {
    let picked = |call: &Framed| match call.fold {
        Fold::Last { column, marker: Some(marker) } => Some((column, marker)),
        _ => None,
    };
    let keys = framing.keys();
    let picked: Vec<(usize, usize)> = framing.calls.iter().map(picked).collect::<Option<_>>()?;
    let Operator::Union { inputs } = input.operator() else { return None };
    let Operator::Project { exprs, .. } = inputs.last()?.operator() else { return None };
    let last = picked.iter().map(|&(column, _)| column).filter(|column| !keys.contains(column)).max().unwrap_or(0);
    let columns = (picked[0].1 + 1..=last).filter(|at| !keys.contains(at) && !exprs[*at].columns().is_empty());
    Some(columns.map(|column| SortKey::ascending(column).reversed()).collect())
}
