//! Estimates the size, the rate of change and the distinct counts of each node's output, and the work of a whole plan.
//!
//! The estimates start from the tables' [`Statistics`], and assume that columns are independent and values equally
//! common. For a table without statistics they start from assumptions about its kind.
//!
//! Invariant: an estimate uses only the basic operations of floating point, so every machine computes the same one.

use std::collections::HashMap;

use deltaflow_ir::{Graph, JoinKind, KeyFunction, Node, NodeId, Route, Statistics, TableStatistics, Top};
use deltaflow_model::Table;
use deltaflow_scalar::{Expr, Function, Map};

use crate::exprs::{as_column, as_equality, selectivity};
use crate::facts::Facts;

/// The time over which the work of building a plan is spread, to compare it with the work of maintaining the plan. A
/// table that never changes thus counts as if all its rows arrived once in this time.
const AMORTIZED_OVER_SECONDS: f64 = 1000.0;
/// The number of distinct values that is assumed for a join key that was measured on neither side.
const ASSUMED_KEY_VALUES: f64 = 10.0;
/// Estimates are capped at this, so that their products stay finite.
const MAX_ESTIMATE: f64 = 1e100;

/// The estimated output of a node or a stream.
#[derive(Clone, Debug)]
pub(crate) struct Estimate {
    /// The number of rows. It may be a fraction, but is never zero.
    pub(crate) rows: f64,
    /// The changes per second, including the [amortized](AMORTIZED_OVER_SECONDS) first build.
    pub(crate) rate: f64,
    /// For each column, the number of values from which it draws, if that was measured. A filter on another column
    /// does not lower the number, so it may exceed `rows`.
    pub(crate) distinct: Vec<Option<f64>>,
}

/// One side of a join whose output is to be estimated.
pub(crate) struct JoinSide<'a> {
    pub(crate) estimate: &'a Estimate,
    /// The number of values of each part of the join key, where it is known.
    pub(crate) key: Vec<Option<f64>>,
    /// Whether it is certain that no two rows agree on the key.
    pub(crate) is_unique: bool,
}

impl Estimate {
    /// Estimates the output of the node `id`. `facts` must return the facts of its inputs.
    pub(crate) fn of<'a>(
        id: NodeId,
        graph: &Graph,
        statistics: &Statistics,
        facts: &impl Fn(NodeId) -> &'a Facts,
    ) -> Self {
        let node = graph.node(id);
        let inputs: Vec<&Self> = node.inputs().into_iter().map(|input| &facts(input).estimate).collect();
        let mut estimate = match node {
            Node::Table(table) => Self::of_table(table, statistics.get(&table.id)),
            Node::Constant { rows, .. } => Self { rows: rows.len().max(1) as f64, ..Self::nothing() },
            Node::Failures { .. } => Self::nothing(),
            Node::Map { map, .. } => inputs[0].mapped(map),
            Node::Union(_) => Self::of_union(&inputs),
            Node::Join { left, right, kind } => {
                let side = |node: NodeId| {
                    let key = graph.arranged_by(node).expect("a join's inputs are arranged");
                    let estimate = &facts(node).estimate;
                    let is_unique = facts(node).is_unique_on(&key);
                    JoinSide { estimate, key: key.iter().map(|&column| estimate.distinct[column]).collect(), is_unique }
                };
                Self::of_join(&side(*left), &side(*right), *kind)
            }
            Node::Distinct { .. } => inputs[0].grouped(inputs[0].distinct.len()),
            Node::Sum { keys, .. } => inputs[0].grouped(*keys),
            Node::List { .. } | Node::Percentiles { .. } => inputs[0].grouped(inputs[0].distinct.len() - 1),
            Node::Top { top, .. } => inputs[0].after_top(top),
            Node::Derive { derivation, .. } => {
                let input = inputs[0].mapped(&derivation.map);
                match &derivation.function {
                    KeyFunction::Distinct => input.grouped(input.distinct.len()),
                    KeyFunction::Top(top) => input.after_top(top),
                    KeyFunction::Window(_) => input,
                }
            }
            Node::Recursion { .. } => Self { distinct: Vec::new(), ..inputs[0].clone() },
            // The other operators pass on their input's rows, and at most add or remove columns at the end.
            _ => inputs[0].clone(),
        };
        estimate.distinct.resize(graph.layouts(id).len(), None);
        estimate
    }

    /// Estimates a join. Unless it is an inner join, the right side must be unique on its key.
    ///
    /// 500,000 scans on 100 trucks, joined with themselves by truck, give 500,000 × 500,000 / 100 rows.
    pub(crate) fn of_join(left: &JoinSide<'_>, right: &JoinSide<'_>, kind: JoinKind) -> Self {
        let left_rows = left.estimate.rows;
        let right_rows = right.estimate.rows;
        let mut rows = left_rows * right_rows / key_values(left, right);
        if right.is_unique {
            rows = rows.min(left_rows);
        }
        if left.is_unique {
            rows = rows.min(right_rows);
        }
        let rows = rows.clamp(1.0 / MAX_ESTIMATE, MAX_ESTIMATE);

        // A change to either side changes as many rows as it has matches. A lookup's right side is taken to change one
        // row at most, since reference data is written once, before the rows that refer to it arrive.
        let left_matches = rows / left_rows;
        let right_matches = (rows / right_rows).min(left_matches.max(1.0));
        let rate = (left.estimate.rate * left_matches + right.estimate.rate * right_matches).min(MAX_ESTIMATE);
        match kind {
            JoinKind::Inner => {
                Self { rows, rate, distinct: [&left.estimate.distinct[..], &right.estimate.distinct].concat() }
            }
            JoinKind::Semi => Self { rows, rate: left.estimate.rate * left_matches, ..left.estimate.clone() },
            // Rows that get a match later pass through first, so an anti join is not assumed to remove any.
            JoinKind::Anti => left.estimate.clone(),
            JoinKind::Left => Self {
                distinct: [&left.estimate.distinct[..], &right.estimate.distinct].concat(),
                ..left.estimate.clone()
            },
        }
    }

    /// The estimate after a filter and a projection.
    pub(crate) fn mapped(&self, map: &Map) -> Self {
        let passing = map.filter.iter().map(|term| self.passing(term)).product::<f64>();
        let is_pinned = |column| map.filter.iter().any(|term| compared_with_literal(term) == Some(column));
        let values = |expr: &Expr| {
            let column = as_column(expr)?;
            self.distinct[column].map(|values| if is_pinned(column) { 1.0 } else { values })
        };
        Self {
            rows: (self.rows * passing).max(1.0 / MAX_ESTIMATE),
            rate: self.rate * passing,
            distinct: map.project.iter().map(values).collect(),
        }
    }

    /// The number of values that `expr` draws from, if it is a measured column.
    pub(crate) fn values_of(&self, expr: &Expr) -> Option<f64> {
        self.distinct[as_column(expr)?]
    }

    /// The number of combinations of values that `columns` have, if all of them were measured.
    pub(crate) fn combinations(&self, columns: &[usize]) -> Option<f64> {
        columns.iter().try_fold(1.0, |product: f64, &column| Some((product * self.distinct[column]?).min(self.rows)))
    }

    /// The estimate for a node that has next to no rows.
    pub(crate) fn nothing() -> Self {
        Self { rows: 1.0, rate: 0.0, distinct: Vec::new() }
    }

    fn of_table(table: &Table, measured: Option<&TableStatistics>) -> Self {
        let Some(measured) = measured.filter(|measured| measured.rows > 0) else {
            // Assume that an event stream changes faster than a keyed table, which changes faster than reference data.
            let rate = match (table.replicated, table.key.is_empty() || table.append_only) {
                (true, _) => 1.0,
                (false, false) => 100.0,
                (false, true) => 1000.0,
            };
            return Self { rows: rate * AMORTIZED_OVER_SECONDS, rate, distinct: Vec::new() };
        };
        let rows = measured.rows as f64;
        Self {
            rows,
            rate: measured.changes_per_minute as f64 / 60.0 + rows / AMORTIZED_OVER_SECONDS,
            distinct: measured.distinct.iter().map(|&values| Some(values.max(1) as f64)).collect(),
        }
    }

    fn of_union(inputs: &[&Self]) -> Self {
        let most_values =
            |column: usize| inputs.iter().try_fold(1.0, |most: f64, input| Some(most.max(input.distinct[column]?)));
        Self {
            rows: inputs.iter().map(|input| input.rows).sum::<f64>().min(MAX_ESTIMATE),
            rate: inputs.iter().map(|input| input.rate).sum::<f64>().min(MAX_ESTIMATE),
            distinct: (0..inputs[0].distinct.len()).map(most_values).collect(),
        }
    }

    fn after_top(&self, top: &Top) -> Self {
        let groups = self.combinations(&top.group).unwrap_or(self.rows);
        Self { rows: self.rows.min(groups * top.limit.max(1) as f64), ..self.clone() }
    }

    /// The estimate after grouping by the first `keys` columns.
    fn grouped(&self, keys: usize) -> Self {
        /// The rows that are assumed to fall in one group if the keys were not measured, and in one group and tick.
        const ROWS_PER_GROUP: f64 = 4.0;
        /// A group is retracted and inserted at most once in a tick, and there are about 20 ticks in a second.
        const MAX_CHANGES_PER_GROUP_SECOND: f64 = 40.0;
        let measured = self.combinations(&Vec::from_iter(0..keys));
        let max_rate = measured.map_or(MAX_ESTIMATE, |groups| groups * MAX_CHANGES_PER_GROUP_SECOND);
        Self {
            rows: measured.unwrap_or(self.rows / ROWS_PER_GROUP).max(1.0 / MAX_ESTIMATE),
            rate: (self.rate / ROWS_PER_GROUP).min(max_rate),
            distinct: self.distinct[..keys].to_vec(),
        }
    }

    /// The fraction of the rows that pass one term of a filter.
    fn passing(&self, term: &Expr) -> f64 {
        let measured = match term {
            Expr::Call(Function::In, operands, _) => {
                self.values_of(&operands[0]).map(|values| ((operands.len() - 1) as f64 / values).min(1.0))
            }
            _ => compared_with_literal(term).and_then(|column| self.distinct[column]).map(|values| 1.0 / values),
        };
        measured.unwrap_or_else(|| selectivity(std::slice::from_ref(term)))
    }
}

/// The number of values among which the rows of a join's two sides are taken to be spread.
fn key_values(left: &JoinSide<'_>, right: &JoinSide<'_>) -> f64 {
    let larger = |(left, right): (&Option<f64>, &Option<f64>)| left.iter().chain(right).copied().reduce(f64::max);
    let parts: Vec<Option<f64>> = left.key.iter().zip(&right.key).map(larger).collect();
    if parts.iter().all(Option::is_none) {
        // With nothing measured, assume that each row finds the row that it looks up.
        if right.is_unique {
            return right.estimate.rows;
        } else if left.is_unique {
            return left.estimate.rows;
        }
    }

    // The parts of a key are often correlated, so together they get no more values than the larger side has rows.
    let parts = parts.into_iter().map(|values| values.unwrap_or(ASSUMED_KEY_VALUES));
    let widest = parts.clone().fold(1.0, f64::max);
    parts.product::<f64>().min(left.estimate.rows.max(right.estimate.rows)).max(widest)
}

/// The column that `term` requires to equal a literal, if it has that form.
fn compared_with_literal(term: &Expr) -> Option<usize> {
    match as_equality(term)? {
        (Expr::Column(column, _), Expr::Literal(..), _) | (Expr::Literal(..), Expr::Column(column, _), _) => {
            Some(*column)
        }
        _ => None,
    }
}

/// The estimated work per second of each node that `roots` need. The unit is the work of passing one row through a
/// join.
pub(crate) fn work_by_node(
    graph: &Graph,
    roots: impl IntoIterator<Item = NodeId>,
    statistics: &Statistics,
) -> Vec<(NodeId, f64)> {
    /// Storing a row costs this many units, since it is sorted, packed and then merged several times.
    const STORE: f64 = 4.0;
    /// Evaluating expressions on a row, or adding it to a sum that is in the cache, costs this many units.
    const EVALUATE: f64 = 0.25;
    /// The number of workers that are assumed to get a copy of a row that is sent to all of them.
    const WORKERS: f64 = 8.0;

    let mut facts: HashMap<NodeId, Facts> = HashMap::new();
    let mut work = Vec::new();
    for id in graph.reachable(roots) {
        let own = Facts::of(id, graph, statistics, |input| &facts[&input]);
        let node = graph.node(id);
        let taken: f64 = node.inputs().iter().map(|input| facts[input].estimate.rate).sum();
        let given = own.estimate.rate;
        let units = match (node, node.route()) {
            (Node::Join { .. } | Node::BandJoin { .. }, _) => taken + given,
            // It counts as the copy and the join that it stands for. A view that is planned again for it alone would leave
            // the nodes that it shares with others, and add work.
            (Node::Matched { .. }, _) => taken * STORE + taken + given,
            (Node::Sum { .. } | Node::Distinct { .. }, _) => taken * EVALUATE + given * STORE,
            (Node::Temporal { .. } | Node::Clock { .. } | Node::Derive { .. }, _) | (_, Some(Route::Stay)) => {
                taken * STORE
            }
            (_, Some(Route::All)) => taken * STORE * WORKERS,
            (_, Some(_)) => taken * (STORE + 1.0),
            (_, None) => taken * EVALUATE,
        };
        work.push((id, units));
        facts.insert(id, own);
    }
    work
}
