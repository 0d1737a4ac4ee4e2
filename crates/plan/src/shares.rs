//! Uses the measured shares of a column's values to tell which side of a stream's join with itself is the rare one.
//!
//! "Parcels that were delivered after they were damaged" joins two filters of one stream by its key, and stores a copy of
//! each. If one filter passes far fewer rows, its rows can look the others up in the stream, and only they are copied.
//! Nothing in the SQL says which that is. See `journal/the-rare-side-of-a-self-join.md`.

use deltaflow_ir::{Graph, Node, NodeId, Route, RoutedInput, Statistics, TableStatistics};
use deltaflow_scalar::{Comparison, Expr, Function};

use crate::exprs::{as_column, selectivity};

/// Looking a key up in a stream's slabs costs about as much as storing this many rows.
const STORED_ROWS_PER_LOOKUP: f64 = 16.0;
/// A join that reads a stream in place takes all its changes. That is too dear a way to save a smaller share of them.
const MIN_SAVED_SHARE: f64 = 1.0 / 32.0;

/// Whether a join should read in place the rows of a table that pass the filter `common`, for those that pass `rare`.
pub(crate) fn far_outnumbers(figures: &TableStatistics, common: &[Expr], rare: &[Expr]) -> bool {
    let is_measured = common.iter().any(|term| share_of(figures, term).is_some());
    let rare: f64 = rare.iter().filter_map(|term| share_of(figures, term)).product();
    is_measured && passing(figures, common) >= MIN_SAVED_SHARE.max(STORED_ROWS_PER_LOOKUP * rare)
}

/// How many rows the plan of `root` copies from streams that are stored by the same key, if they are as `actual` says.
pub(crate) fn copied_rows(graph: &Graph, root: NodeId, actual: &Statistics) -> f64 {
    let copied = |id: NodeId| {
        let Node::Arrange { input: RoutedInput { node, route: Route::Stay }, key, .. } = graph.node(id) else {
            return None;
        };
        let Node::Map { input, map } = graph.node(*node) else { return None };
        let Node::Table(table) = graph.node(*input) else { return None };
        let key: Vec<usize> = key.iter().map(|&column| as_column(&map.project[column])).collect::<Option<_>>()?;
        let figures = actual.get(&table.id).filter(|_| table.stream_key() == Some(&key))?;
        Some(figures.rows as f64 * passing(figures, &map.filter))
    };
    graph.reachable([root]).into_iter().filter_map(copied).sum()
}

fn passing(figures: &TableStatistics, filter: &[Expr]) -> f64 {
    let share = |term| share_of(figures, term).unwrap_or_else(|| selectivity(std::slice::from_ref(term)));
    filter.iter().map(share).product()
}

/// The share of a table's rows that pass `term`, if it compares a column of few values with constants.
fn share_of(figures: &TableStatistics, term: &Expr) -> Option<f64> {
    let (column, values) = match term {
        Expr::Call(Function::Compare(Comparison::Eq), sides, _) if as_column(&sides[1]).is_some() => {
            (&sides[1], &sides[..1])
        }
        Expr::Call(Function::Compare(Comparison::Eq) | Function::In, operands, _) => (&operands[0], &operands[1..]),
        _ => return None,
    };
    let share = |value: &Expr| match value {
        Expr::Literal(value, ty) => figures.share_of(as_column(column)?, ty.layout(), value),
        _ => None,
    };
    values.iter().map(share).sum()
}
