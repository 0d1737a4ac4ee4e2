//! Derives the properties of a node's rows from its operator and its inputs: placement, keys, nullability and expiry.
//!
//! Facts describe nodes rather than queries, so a view that reads another view's nodes gets the same facts about them.

use std::collections::BTreeSet;
use std::time::Duration;

use deltaflow_ir::{
    AssignedWorker, Band, Expiry, Graph, JoinKind, KeyFunction, Node, NodeId, Ranking, Route, RoutedInput, Statistics,
    TableStatistics, Top,
};
use deltaflow_model::{Table, Value};
use deltaflow_scalar::{Expr, Map};

use crate::clock::offset_from_column;
use crate::estimate::Estimate;
use crate::exprs::as_column;

/// What the planner knows about the output of one node.
#[derive(Clone, Debug)]
pub(crate) struct Facts {
    /// How the rows are partitioned.
    pub(crate) placement: Placement,
    /// The only workers of each shard that have rows, if some are assigned. `placement` is then among those.
    pub(crate) worker: Option<AssignedWorker>,
    /// Sets of columns on which no two rows agree.
    pub(crate) keys: Vec<BTreeSet<usize>>,
    /// For each column, whether it may be null.
    pub(crate) nullable: Vec<bool>,
    /// The time by which each row is certain to be retracted, if there is one.
    pub(crate) expiry: Option<Expiry>,
    /// Whether rows are retracted only at their `expiry`. If `expiry` is `None`, this means that they never are.
    pub(crate) only_expires: bool,
    /// Whether the output is small enough for every worker to hold a copy.
    pub(crate) small: bool,
    /// The estimated size and rate of change. Unlike the other facts, it may be wrong, and so may affect only speed.
    pub(crate) estimate: Estimate,
    /// Whether the rows come from a [selective](Table::is_selective) table. This too may affect only speed.
    pub(crate) is_selected: bool,
}

/// How a node's rows are partitioned among workers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Placement {
    /// The rows are where [`Route::Hash`] of these columns would send them.
    Hashed(Vec<usize>),
    /// Each row is on one worker, but the planner does not know which.
    Anywhere,
    /// Each row is copied to every worker where the other side of a join may need it.
    Everywhere,
}

/// The largest `LIMIT` whose result counts as small.
const SMALL_ROWS: u64 = 10_000;

impl Facts {
    /// Derives the facts of the node `id`. `facts` must return those of its inputs.
    pub(crate) fn of<'a>(
        id: NodeId,
        graph: &Graph,
        statistics: &Statistics,
        facts: impl Fn(NodeId) -> &'a Self,
    ) -> Self {
        let estimate = Estimate::of(id, graph, statistics, &facts);
        let is_selected = match graph.node(id) {
            Node::Table(table) => table.is_selective,
            node => node.inputs().into_iter().any(|input| facts(input).is_selected),
        };
        Self { estimate, is_selected, ..Self::derive(id, graph, statistics, facts) }
    }

    /// Derives all the facts but those that affect only speed.
    fn derive<'a>(id: NodeId, graph: &Graph, statistics: &Statistics, facts: impl Fn(NodeId) -> &'a Self) -> Self {
        let width = graph.layouts(id).len();
        let routed = |input: &RoutedInput| facts(input.node).routed(&input.route);
        match graph.node(id) {
            Node::Table(table) => Self::of_table(table, statistics),
            Node::Constant { rows, .. } => Self::of_constant(rows, width),
            Node::Map { input, map } => facts(*input).mapped(map),
            Node::Failures { .. } => Self::unknown(width),
            Node::Broadcast { input } => {
                Self { placement: Placement::Everywhere, worker: None, ..facts(*input).clone() }
            }
            Node::OnWorker { input, worker } => {
                Self { placement: Placement::Anywhere, worker: Some(*worker), ..facts(*input).clone() }
            }
            Node::Repeat { input } => Self { keys: Vec::new(), ..facts(*input).prefix(width) },
            Node::Temporal { input } | Node::SharedTemporal { input, .. } => {
                facts(*input).prefix(width).windowed(sliding_window(graph.node(*input)))
            }
            Node::Union(inputs) => Self::of_union(&inputs.iter().map(|&input| facts(input)).collect::<Vec<_>>()),
            Node::Arrange { input, .. } => routed(input),
            Node::Join { left, right, kind: JoinKind::Inner } => {
                let key = |side| graph.arranged_by(side).expect("a join's inputs are arranged");
                facts(*left).joined(&key(*left), facts(*right), &key(*right))
            }
            Node::Join { left, .. } | Node::Matched { input: left, .. } => facts(*left).clone().extended(width, true),
            Node::BandJoin { points, intervals, .. } => {
                let key = graph.arranged_by(*points).expect("a band join's inputs are arranged");
                let kept = Vec::from_iter(Band::output_columns(key.len(), graph.layouts(*intervals).len()));
                let intervals = facts(*intervals);
                let nullable = kept.iter().map(|&column| intervals.nullable[column]).collect();
                let output = Self { nullable, ..intervals.moved(|column| kept.iter().position(|&at| at == column)) };
                facts(*points).joined(&key, &output, &key)
            }
            Node::Percentiles { input, .. } => {
                let keys = graph.layouts(input.node).len() - 1;
                routed(input).grouped(keys, keys).extended(width, true)
            }
            Node::Distinct { input } => routed(input).grouped(width, width),
            Node::Sum { input, keys, .. } => Self { only_expires: false, ..routed(input).grouped(*keys, width) },
            Node::List { input } => routed(input).grouped(width - 1, width - 1).extended(width, true),
            Node::Top { input, top } => routed(input).after_top(top),
            Node::Number { input, .. } => routed(input).extended(width, false),
            Node::Window { input, .. } => routed(input).extended(width, true),
            Node::Derive { source, derivation } => {
                let input = facts(*source).mapped(&derivation.map);
                let output = match &derivation.function {
                    KeyFunction::Distinct => input.grouped(width, width),
                    KeyFunction::Top(top) => input.after_top(top),
                    KeyFunction::Window(_) => input.extended(width, true),
                };
                // A key that comes to have many rows has its output retracted and added again.
                Self { only_expires: false, ..output }
            }
            Node::Series { input, .. } => {
                Self { keys: Vec::new(), small: false, ..facts(*input).clone().extended(width, false) }
            }
            Node::Recursion { .. } => Self::unknown(width),
            Node::Clock { input, .. } => facts(*input).clone().extended(width, false),
        }
    }

    /// Whether no two rows agree on all of `columns`.
    pub(crate) fn is_unique_on(&self, columns: &[usize]) -> bool {
        self.keys.iter().any(|key| key.iter().all(|column| columns.contains(column)))
    }

    /// Whether rows that agree on `columns` are on one worker.
    pub(crate) fn is_placed_within(&self, columns: &[usize]) -> bool {
        matches!(&self.placement, Placement::Hashed(by) if by.iter().all(|column| columns.contains(column)))
    }

    /// The cheapest way to bring together the rows that agree on `group`.
    pub(crate) fn route_to(&self, group: &[usize]) -> Route {
        if self.is_placed_within(group) { Route::Stay } else { Route::by(group.to_vec(), self.worker) }
    }

    /// The facts that hold for any rows with `width` columns.
    fn unknown(width: usize) -> Self {
        Self {
            placement: Placement::Anywhere,
            worker: None,
            keys: Vec::new(),
            nullable: vec![true; width],
            expiry: None,
            only_expires: false,
            small: false,
            estimate: Estimate::nothing(),
            is_selected: false,
        }
    }

    fn of_table(table: &Table, statistics: &Statistics) -> Self {
        Self {
            placement: Placement::Hashed(table.placement()),
            worker: None,
            keys: if table.key.is_empty() { Vec::new() } else { vec![table.key.iter().copied().collect()] },
            nullable: crate::indexes::stored_fields(table).iter().map(|field| field.nullable).collect(),
            expiry: Expiry::of_table(table),
            only_expires: table.only_grows(),
            small: table.replicated || is_small_reference(table, statistics),
            estimate: Estimate::nothing(),
            is_selected: false,
        }
    }

    fn of_constant(rows: &[Vec<Value>], width: usize) -> Self {
        Self {
            keys: if rows.len() <= 1 { vec![BTreeSet::new()] } else { Vec::new() },
            nullable: (0..width).map(|column| rows.iter().any(|row| row[column] == Value::Null)).collect(),
            only_expires: true,
            small: true,
            ..Self::unknown(width)
        }
    }

    fn of_union(inputs: &[&Self]) -> Self {
        let first = inputs[0];
        let share_a_worker = inputs.iter().all(|input| input.worker == first.worker);
        let placed_alike = share_a_worker && inputs.iter().all(|input| input.placement == first.placement);
        Self {
            placement: if placed_alike { first.placement.clone() } else { Placement::Anywhere },
            worker: first.worker.filter(|_| share_a_worker),
            keys: Vec::new(),
            nullable: (0..first.nullable.len()).map(|c| inputs.iter().any(|input| input.nullable[c])).collect(),
            expiry: None,
            only_expires: inputs.iter().all(|input| input.only_expires && input.expiry.is_none()),
            small: inputs.iter().all(|input| input.small),
            estimate: Estimate::nothing(),
            is_selected: false,
        }
    }

    /// The facts after the rows have been sent by `route`.
    fn routed(&self, route: &Route) -> Self {
        let placement = match route {
            Route::Stay => return self.clone(),
            Route::Hash(by) | Route::Assigned { by, .. } => Placement::Hashed(by.clone()),
            Route::Scatter(_) => Placement::Anywhere,
            Route::Cover(_) | Route::All => Placement::Everywhere,
            Route::Across { route, .. } => return self.routed(route),
        };
        Self { placement, worker: route.assigned_worker(), ..self.clone() }
    }

    /// Whether `column` may be null in a row that has passed `filter`.
    pub(crate) fn is_nullable_after(&self, filter: &[Expr], column: usize) -> bool {
        self.nullable[column] && !filter.iter().any(|term| term.rejects_null(&|other| other == column))
    }

    /// The facts after a filter and a projection.
    pub(crate) fn mapped(&self, map: &Map) -> Self {
        let nullable = |column| self.is_nullable_after(&map.filter, column);
        Self {
            nullable: map.project.iter().map(|expr| expr.nullable(&nullable)).collect(),
            ..self.moved(|column| map.project.iter().position(|expr| as_column(expr) == Some(column)))
        }
    }

    /// The facts of an inner join with `right`. A right key column equals its left key column, so facts name the left
    /// one.
    fn joined(&self, key: &[usize], right: &Self, right_key: &[usize]) -> Self {
        let position = |column| right_key.iter().position(|&part| part == column);
        let moved = right.moved(|column| Some(position(column).map_or(self.nullable.len() + column, |at| key[at])));
        let left_keys = self.keys.iter().filter(|_| right.is_unique_on(right_key));
        let right_keys = moved.keys.iter().filter(|_| self.is_unique_on(key));
        let keys: BTreeSet<_> = left_keys.chain(right_keys).cloned().collect();
        let placed = if self.placement == Placement::Everywhere { &moved } else { self };
        Self {
            placement: placed.placement.clone(),
            worker: placed.worker,
            keys: keys.into_iter().collect(),
            nullable: [&self.nullable[..], &right.nullable].concat(),
            expiry: self.expiry.or(moved.expiry),
            only_expires: self.only_expires && right.only_expires && right.expiry.is_none(),
            small: self.small && right.small,
            estimate: Estimate::nothing(),
            is_selected: false,
        }
    }

    /// The facts after grouping by the first `keys` columns. The other columns, up to `width`, are never null.
    fn grouped(&self, keys: usize, width: usize) -> Self {
        let mut facts = self.prefix(keys);
        facts.nullable.resize(width, false);
        facts.keys.push((0..keys).collect());
        Self { small: self.small || keys == 0, ..facts }
    }

    /// The facts after a temporal filter. A sliding `window` acts as a retention, unless rows already expire by another
    /// column.
    fn windowed(self, window: Option<Expiry>) -> Self {
        match (window, self.expiry) {
            (Some(window), None) => Self { expiry: Some(window), ..self },
            (Some(window), Some(own)) if window.column == own.column => {
                Self { expiry: Some(Expiry { retention: own.retention.min(window.retention), ..own }), ..self }
            }
            _ => Self { only_expires: false, ..self },
        }
    }

    /// The facts after a top-k. With a limit of one row, the group becomes a key.
    fn after_top(mut self, top: &Top) -> Self {
        if top.limit == 1 && top.ranking == Ranking::RowNumber && self.is_placed_within(&top.group) {
            self.keys.push(top.group.iter().copied().collect());
        }
        let is_few = top.group.is_empty() && top.ranking == Ranking::RowNumber && top.limit <= SMALL_ROWS;
        Self { only_expires: false, small: self.small || is_few, ..self }
    }

    /// The facts after columns are appended, up to `width`. Those may change at any time, which retracts the row.
    fn extended(mut self, width: usize, nullable: bool) -> Self {
        self.nullable.resize(width, nullable);
        Self { only_expires: false, ..self }
    }

    /// The facts of the first `width` columns.
    fn prefix(&self, width: usize) -> Self {
        Self { nullable: self.nullable[..width].to_vec(), ..self.moved(|column| (column < width).then_some(column)) }
    }

    /// Renumbers the columns that the facts name, and drops each fact about a column for which `to` returns `None`.
    fn moved(&self, to: impl Fn(usize) -> Option<usize>) -> Self {
        let placement = match &self.placement {
            Placement::Hashed(by) => by
                .iter()
                .map(|&column| to(column))
                .collect::<Option<_>>()
                .map_or(Placement::Anywhere, Placement::Hashed),
            other => other.clone(),
        };
        let expiry = self.expiry.and_then(|expiry| Some(Expiry { column: to(expiry.column)?, ..expiry }));
        Self {
            placement,
            keys: self.keys.iter().filter_map(|key| key.iter().map(|&column| to(column)).collect()).collect(),
            only_expires: self.only_expires && expiry.is_some() == self.expiry.is_some(),
            expiry,
            ..self.clone()
        }
    }
}

/// Whether `statistics` show that `table` is reference data, which may be treated as if it had the hint `replicated`.
fn is_small_reference(table: &Table, statistics: &Statistics) -> bool {
    /// A copy of this many rows takes a few megabytes on each worker.
    const MAX_ROWS: u64 = 50_000;
    /// Each worker applies every change to its copy. At this rate that takes under 1% of its time.
    const MAX_CHANGES_PER_MINUTE: u64 = 600_000;
    let is_small = |measured: &TableStatistics| {
        (1..=MAX_ROWS).contains(&measured.rows) && measured.changes_per_minute <= MAX_CHANGES_PER_MINUTE
    };
    is_reference(table) && statistics.get(&table.id).is_some_and(is_small)
}

/// Whether `table` is defined as reference data is, whatever its size.
pub(crate) fn is_reference(table: &Table) -> bool {
    !table.key.is_empty() && !table.append_only && table.event_time.is_none()
}

/// Recognizes the input of a `Temporal` that admits each row at once, and retracts it a fixed time after one of its
/// columns. Returns that column and time.
fn sliding_window(dated: &Node) -> Option<Expiry> {
    let Node::Map { map: Map { project, .. }, .. } = dated else { return None };
    let [columns @ .., from, until] = &project[..] else { return None };
    let (source, micros) = offset_from_column(until).filter(|_| from.as_word() == Some(i64::MIN))?;
    let column = columns.iter().position(|expr| as_column(expr) == Some(source))?;
    Some(Expiry { column, retention: Duration::from_micros(micros.try_into().ok()?) })
}
