//! Lets a `DISTINCT`, a top-k or a window function read its rows from an arrangement, and keep no copy of them.
//!
//! The rule is exact if the arrangement's key is part of the operator's grouping, and each key is on one worker. A group
//! then lies under one key, so the operator's output for a key follows from that key's rows. Nulls, duplicates and ties
//! need no condition, since the same columns are compared in the same way. What lies between the arrangement and the
//! operator is computed again at every lookup, so it must be cheap, and must not fail.
//!
//! The rule pays if most keys have few rows. A wrong guess costs little, since the node stores the rows of the keys that
//! have many. See `journal/derive-and-do-not-copy.md`.

use std::time::Duration;

use deltaflow_ir::{Derivation, Framing, KeyFunction, Losers, Node, NodeId, Route, RoutedInput, Top};
use deltaflow_model::Layout;
use deltaflow_scalar::{Expr, Function, TimeFunction, Unit};
use itertools::Itertools;

use super::context::Lowering;
use super::stream::Stream;
use crate::exprs::as_column;
use crate::facts::Placement;

/// Where the average key is measured to have more rows than this, most rows are under keys whose state is kept anyway.
const MAX_ROWS_PER_KEY: f64 = 24.0;
/// Up to this retention, the bytes of a copy of each group matter less than the CPU of looking it up. That is a judgement:
/// the bytes grow with the retention, and the CPU does not.
const BRIEF_RETENTION: Duration = Duration::from_mins(5);

impl Lowering<'_> {
    /// The node that derives `function` of `rows`, whose columns all differ. `None` if the rows are better stored.
    pub(super) fn derive(&mut self, rows: &Stream, function: KeyFunction) -> Option<NodeId> {
        let is_cheap =
            |expr: &Expr| as_column(expr).is_some() || expr.ty().layout() == Layout::Word && !expr.is_costly();
        let is_repeatable = !rows.map.can_fail() && rows.map.filter.iter().chain(&rows.map.project).all(is_cheap);
        let is_copied_once = rows.map.project.iter().filter_map(as_column).all_unique();
        if !is_repeatable || !is_copied_once || !self.is_dense(rows) || self.facts(rows).small {
            return None;
        }
        let group = Vec::from_iter(function.group(rows.width()).into_iter().map(|column| &rows.map.project[column]));

        // A row for each group is far cheaper to store than to look for in every slab, so a brief copy of those stays.
        let expiry = self.facts(rows).expiry;
        let time_bucket =
            expiry.and_then(|expiry| group.iter().filter_map(|it| bucket_length(it, expiry.column)).min());
        let searches_few_slabs = |retention| time_bucket.is_some_and(|length| 3 * length <= retention);
        let derives_groups = expiry.is_none_or(|it| it.retention > BRIEF_RETENTION || searches_few_slabs(it.retention));

        // A stream whose key is not one number gives its keys ids, under which distinct rows are counted with no lookup.
        let is_counted = |key: &[usize]| {
            let Node::Table(table) = self.graph.node(rows.node) else { return false };
            let is_one_word = matches!(key, &[only] if table.layouts()[only] == Layout::Word);
            table.stream_key() == Some(key) && !is_one_word && expiry.is_some_and(|it| !key.contains(&it.column))
        };

        // An operator that keeps a row or a few for each key is no copy, and is faster than a lookup.
        let is_suited = |key: &[usize]| match &function {
            KeyFunction::Distinct => key.len() < group.len() && (derives_groups || is_counted(key)),
            KeyFunction::Top(top) => key.len() < group.len() && derives_groups || keeps_every_row(top),
            KeyFunction::Window(Framing { calls, .. }) => {
                let called = Framing { group: Vec::new(), order: Vec::new(), calls: calls.clone() }.columns();
                !called.into_iter().filter_map(|at| as_column(&rows.map.project[at])).any(|at| key.contains(&at))
            }
        };
        let columns = Vec::from_iter(group.iter().copied().filter_map(as_column).sorted());
        let keys = Vec::from_iter(self.possible_keys(rows, &columns).into_iter().filter(|key| is_suited(key)));
        let source = keys.into_iter().find_map(|key| self.source(rows, key))?;

        let derivation = Derivation { map: rows.map.clone(), function, time_bucket };
        Some(self.add(Node::Derive { source, derivation }))
    }

    /// The keys among `columns` by which the node of `rows` is or may come to be arranged, and that several rows may share.
    fn possible_keys(&self, rows: &Stream, columns: &[usize]) -> Vec<Vec<usize>> {
        let facts = self.facts(rows);
        let mut keys = Vec::from_iter(self.graph.arranged_by(rows.node));
        if let Placement::Hashed(by) = &facts.placement {
            keys.push(by.clone());
        }
        keys.extend(columns.iter().map(|&column| vec![column]).chain([columns.to_vec()]));
        let is_within = |key: &[usize]| key.iter().all_unique() && key.iter().all(|column| columns.contains(column));
        keys.into_iter().filter(|key| !key.is_empty() && is_within(key) && !facts.is_unique_on(key)).unique().collect()
    }

    /// The arrangement by `key` of all the rows and columns of the node of `rows`, if there is to be one.
    fn source(&mut self, rows: &Stream, key: Vec<usize>) -> Option<NodeId> {
        let facts = self.facts(rows);
        let rows_per_key = facts.estimate.combinations(&key).map(|keys| facts.estimate.rows / keys);
        if rows_per_key.is_some_and(|rows| rows > MAX_ROWS_PER_KEY) || facts.worker.is_some() {
            return None;
        }
        let route = facts.route_to(&key);
        if route == Route::Stay && self.graph.arranged_by(rows.node).as_ref() == Some(&key) {
            return matches!(self.graph.node(rows.node), Node::Table(_)).then_some(rows.node);
        }

        // Without statistics, the sign that a key has many values is that a join partitions the rows by it.
        let whole = self.add(Node::Arrange {
            input: RoutedInput { node: rows.node, route },
            key,
            expiry: facts.expiry,
            is_ordered: false,
        });
        if rows_per_key.is_none() && !self.is_in_demand(whole) {
            self.depends_on_demand = true;
            return None;
        }
        self.shares(whole, self.fraction(rows)).then_some(whole)
    }
}

/// Whether `top` stores all its losers. Those that outlast the winners are few, unless the oldest row wins.
fn keeps_every_row(top: &Top) -> bool {
    match top.losers {
        Losers::Forgotten => false,
        Losers::Outlasting(expiry) => top.order.first().is_some_and(|key| key.column == expiry.column),
        Losers::Kept => true,
    }
}

/// If `expr` is the start of the [bucket](Derivation::time_bucket) that `column` falls in, the length of such buckets.
fn bucket_length(expr: &Expr, column: usize) -> Option<Duration> {
    let Expr::Call(Function::Time(function), operands, _) = expr else { return None };
    let (instant, length) = match (function, &operands[..]) {
        (TimeFunction::DateTrunc(Unit::Second), [instant]) => (instant, Duration::from_secs(1)),
        (TimeFunction::DateTrunc(Unit::Minute), [instant]) => (instant, Duration::from_mins(1)),
        (TimeFunction::DateTrunc(Unit::Hour), [instant]) => (instant, Duration::from_hours(1)),
        (TimeFunction::DateTrunc(Unit::Day), [instant]) => (instant, Duration::from_hours(24)),
        _ => return None,
    };
    (as_column(instant) == Some(column)).then_some(length)
}
