//! The order in which `FROM` delivers its rows, and how it reaches the clauses that depend on it.
//!
//! A relation has no order, so an order is a list of sort keys that travels beside the rows. It starts at an `ORDER BY`,
//! at the position of a row in `VALUES`, or at the ordinality of a set-returning function. The sort keys become
//! variables that no name refers to, and whatever depends on the order of its input sorts by them:
//!
//! ```text
//! SELECT route FROM (SELECT * FROM r ORDER BY delay DESC) worst LIMIT 1
//!   is bound as
//! SELECT route FROM r ORDER BY delay DESC LIMIT 1
//! ```
//!
//! Those consumers are `LIMIT`, `DISTINCT ON`, the list aggregates, `ARRAY(...)`, window functions with no `ORDER BY`,
//! and the reader of the result. If there is none, nothing reads the variables, and the planner drops their columns.
//! See `journal/inner-order.md`.

use deltaflow_ir::{Edge, Ranking};
use deltaflow_model::{Result, Type};
use deltaflow_scalar::Expr;
use sqlparser::ast;

use super::order::Ordering;
use super::scope::Scope;
use super::window::WindowCall;
use super::{Binder, Query};
use crate::algebra::window::{AnalyticCall, FrameBound};
use crate::algebra::{LogicalRows, Variable, at_most_one_row, free_variables};

/// The order of some rows, most significant term first. It is empty if they have none.
#[derive(Clone, Default)]
pub(super) struct InputOrder(Vec<InputOrderTerm>);

#[derive(Clone)]
enum InputOrderTerm {
    /// A sort key, whose expression is already canonical or is compared by its stored form.
    Key(Ordering),
    /// Keeps together the rows that were made from one source row, which has these variables. SQL gives the source rows
    /// no order, so no column is added for this: it sorts only by values that the consumer keeps anyway.
    SameSource(Vec<Variable>),
}

impl InputOrder {
    /// The order of the rows that a set-returning function in the select list makes of one row.
    pub(super) fn of_series(position: Variable) -> Self {
        Self(vec![InputOrderTerm::Key(Ordering::ascending(position.read(Type::Int8)))])
    }

    /// The order after each of the `source` rows has been expanded into several, which are in the order `within`.
    pub(super) fn expanded(mut self, source: &LogicalRows, within: Self) -> Self {
        if !within.0.is_empty() {
            self.0.push(InputOrderTerm::SameSource(source.variables.clone()));
            self.0.extend(within.0);
        }
        self
    }

    /// The order of an inner or left join. It has one only where PostgreSQL's does not depend on the plan: if the right
    /// side is computed for each left row, or if either side has at most one row.
    pub(super) fn joined(self, left: &LogicalRows, right: &LogicalRows, right_order: Self) -> Self {
        if self.0.is_empty() && right_order.0.is_empty() {
            return self;
        }
        let is_lateral = free_variables(&right.relation).into_iter().any(|variable| left.has(variable));
        if at_most_one_row(&left.relation) {
            right_order
        } else if is_lateral || at_most_one_row(&right.relation) {
            self.expanded(left, right_order)
        } else {
            Self::default()
        }
    }

    /// The sort keys for a consumer that keeps the values `kept`.
    pub(super) fn keys(&self, kept: &[Expr]) -> Vec<Ordering> {
        let mut keys = Vec::new();
        for term in &self.0 {
            match term {
                InputOrderTerm::Key(key) => keys.push(key.clone()),
                InputOrderTerm::SameSource(source) => {
                    let is_of_source = |value: &&Expr| {
                        let mut read = Variable::all_in(value).peekable();
                        read.peek().is_some() && read.all(|variable| source.contains(&variable))
                    };
                    keys.extend(kept.iter().filter(is_of_source).cloned().map(Ordering::ascending));
                }
            }
        }
        keys
    }

    /// Gives this order to the window functions that depend on the positions of rows but have no `ORDER BY`.
    /// Returns the order of their result: a window that partitions or sorts does not preserve its input's.
    pub(super) fn through_windows(self, calls: &mut [WindowCall]) -> Self {
        let is_preserved = calls.iter().all(|(_, over, _)| over.partition.is_empty() && over.order.is_empty());
        for (_, over, call) in calls {
            if over.order.is_empty() && depends_on_position(call) {
                over.order = self.keys(&[]).into_iter().map(Ordering::into_pair).collect();
            }
        }
        if is_preserved { self } else { Self::default() }
    }
}

/// Whether a call should follow the order of its input. Without `ORDER BY` all rows are peers, and they must remain
/// peers for calls such as `rank`.
fn depends_on_position(call: &AnalyticCall) -> bool {
    match call {
        AnalyticCall::Rank(ranking) => *ranking == Ranking::RowNumber,
        AnalyticCall::Total(_) => false,
        AnalyticCall::Aggregate(_, frame) | AnalyticCall::Pick(_, _, frame) => {
            !frame.iter().any(|bound| matches!(bound, FrameBound::Fixed(Edge::Ties(_))))
        }
    }
}

impl Binder<'_> {
    /// Like [`Self::name_columns`], for an item of `FROM`. The scope also gets the query's order, and the rows keep its
    /// sort keys.
    pub(super) fn name_with_order(
        &mut self,
        query: &Query,
        name: Option<String>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(LogicalRows, Scope)> {
        let (mut rows, mut scope) = self.name_columns(query, name, alias)?;
        if query.order.is_empty() || at_most_one_row(&query.relation) {
            return Ok((rows, scope));
        }
        rows.relation = query.relation.clone();
        while rows.variables.len() < rows.relation.width() {
            rows.variables.push(self.new_variable("?column?", true));
        }
        for key in &query.order {
            let value = rows.variables[key.column].read(rows.relation.types()[key.column]);
            scope.order.0.push(InputOrderTerm::Key(Ordering::like(value, *key)));
        }
        Ok((rows, scope))
    }
}
