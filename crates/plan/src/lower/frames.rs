//! Lowers window functions and series, the operators that append columns to the rows of their one input.

use std::collections::BTreeSet;

use deltaflow_ir::{Edge, Fold, Framed, Framing, KeyFunction, Node, NodeId, Operator, Relation, RoutedInput};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::request::{Needed, columns_read, guards, take_filters};
use super::stream::Stream;
use crate::exprs::{as_column, can_fail, intern};
use crate::ties::tie_breakers;

impl Lowering<'_> {
    pub(super) fn lower_frames(&mut self, input: &Relation, framing: &Framing, request: Map) -> Stream {
        let wanted = columns_read(&request).split_off(&input.width());
        if wanted.is_empty() {
            return self.lower(input, request);
        }

        // Queries that read different calls of one window can share a node that has them all. A call that looks a few
        // rows away costs little beside the sorting. Only the lowest window is tried, since its input is lowered twice.
        let near = (input.width()..).zip(&framing.calls).filter(|(_, call)| looks_nearby(call));
        let all = BTreeSet::from_iter(near.map(|(column, _)| column).chain(wanted.iter().copied()));
        let is_window = |part: &Relation| matches!(part.operator(), Operator::Frames { .. });
        if all != wanted && !can_fail(input) && !input.parts().into_iter().any(is_window) {
            let (whole, rows) = self.lower_calls(input, framing, &all, request.clone());
            if self.shares(whole, (1.0 + wanted.len() as f64 / all.len() as f64) / 2.0) {
                return rows;
            }
        }
        self.lower_calls(input, framing, &wanted, request).1
    }

    /// Lowers a window with only the calls whose columns are `wanted`. Returns its node, and the requested rows.
    fn lower_calls(
        &mut self,
        input: &Relation,
        framing: &Framing,
        wanted: &BTreeSet<usize>,
        mut request: Map,
    ) -> (NodeId, Stream) {
        let mut columns = BTreeSet::from_iter(columns_read(&request).range(..input.width()).copied());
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
        let rows = self.window(&rows, &framing.remap(|column| needed.position(column)));
        needed.0.extend(wanted);
        (rows.node, self.apply(rows, needed.relocate_map(&request)))
    }

    /// Appends to `rows` the value of each call of `framing`.
    fn window(&mut self, rows: &Stream, framing: &Framing) -> Stream {
        let (stored, mut map) = rows.each_column_once();
        let mut framing = framing.remap(|column| as_column(&map.project[column]).expect("each is one of those stored"));
        for column in std::mem::take(&mut framing.group) {
            intern(&mut framing.group, column);
        }
        let added = framing.calls.iter().zip(stored.width()..);
        map.project.extend(added.map(|(call, at)| Expr::Column(at, call.fold.ty(&stored.types()))));
        let node = self.derive(&stored, KeyFunction::Window(framing.clone())).unwrap_or_else(|| {
            let node = self.materialize(&stored);
            let input = RoutedInput { node, route: self.facts[&node].route_to(&framing.group) };
            let expiry = framing.reach().and(self.facts[&node].expiry);
            self.add(Node::Window { input, framing, expiry })
        });
        Stream { node, map }
    }

    pub(super) fn lower_series(&mut self, input: &Relation, count: usize, mut request: Map) -> Stream {
        if request.filter.iter().any(Expr::can_fail) && can_fail(input) {
            let own = request.filter.iter().filter(|term| term.columns().iter().all(|&at| at < input.width()));
            request.filter.extend(guards(&Vec::from_iter(own.cloned())));
        }
        let filter = take_filters(&mut request, |column| column < input.width());
        let mut needed = Needed::new(columns_read(&request).range(..input.width()).copied().chain([count]).collect());
        let rows = self.lower(input, needed.request(input, filter));
        let rows = self.series(&rows, needed.position(count));
        needed.0.push(input.width());
        self.apply(rows, needed.relocate_map(&request))
    }

    /// Each of `rows` once for each number from 1 up to its column `count`, followed by that number.
    pub(super) fn series(&mut self, rows: &Stream, count: usize) -> Stream {
        let mut rows = self.settle(rows);
        let number = Expr::Column(self.graph.layouts(rows.node).len(), Type::Int8);
        rows.node = self.add(Node::Series { input: rows.node, count: rows.settled_column(count) });
        rows.map.project.push(number);
        rows
    }
}

/// Whether the call picks a value from a few rows away, as `lag` and `lead` do. It then cannot overflow, and a change to one
/// row changes its value for few others.
fn looks_nearby(call: &Framed) -> bool {
    matches!((call.fold, call.start, call.end), (Fold::Nth { .. }, Edge::Rows(-4..=4), Edge::Rows(-4..=4)))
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
