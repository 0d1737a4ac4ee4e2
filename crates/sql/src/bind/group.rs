//! `GROUP BY`: builds the aggregation, and restates the expressions that come after it.
//!
//! A column that is grouped by keeps its variable, so whatever reads it, even from within a subquery, needs no change.
//! Any other variable of the input is gone afterwards, and to read one is an error.

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Result};
use deltaflow_scalar::Expr;
use itertools::Itertools;
use sqlparser::ast;

use super::outputs::output_by_position;
use super::scope::{ScopeColumn, find};
use super::{Binder, Clause};
use crate::algebra::equality::is_canonical;
use crate::algebra::{LogicalRows, Variable};
use crate::errors::unsupported;
use crate::names;

/// What the rows are grouped by, and the variable that holds each afterwards.
type Keys = Vec<(Expr, Variable)>;

impl Binder<'_> {
    /// `None` without a `GROUP BY`.
    pub(super) fn group_keys(
        &mut self,
        clause: &ast::GroupByExpr,
        outputs: &[ScopeColumn],
    ) -> Result<Option<Vec<Expr>>> {
        let items = match clause {
            ast::GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            other => return Err(unsupported(other)),
        };
        let flattened = items.iter().flat_map(|item| match item {
            ast::Expr::Tuple(items) => items,
            item => std::slice::from_ref(item),
        });
        let keys: Vec<Expr> = flattened.map(|item| self.group_key(item, outputs)).try_collect()?;
        Ok((!items.is_empty()).then(|| keys.into_iter().unique().collect()))
    }

    /// Aggregates `input`, and makes the `later` expressions read the result.
    pub(super) fn group(&mut self, input: LogicalRows, keys: Vec<Expr>, later: Vec<&mut Expr>) -> Result<LogicalRows> {
        let mut name = |key: Expr| match Variable::of(&key).filter(|&variable| input.has(variable)) {
            Some(variable) => (key, variable),
            None => {
                let nullable = self.nullable(&key);
                (key, self.new_variable("?column?", nullable))
            }
        };
        let mut keys: Keys = keys.into_iter().map(&mut name).collect();
        for expr in later {
            self.read_keys(expr, &keys);
            for variable in self.variables_behind(expr) {
                if input.has(variable) && keys.iter().all(|(_, key)| *key != variable) {
                    keys.push((self.determined_by(&keys, variable)?, variable));
                }
            }
        }
        let aggregates = std::mem::take(&mut self.level().aggregates);
        if !keys.is_empty() {
            for (variable, aggregate) in &aggregates {
                self.facts(*variable).nullable &= aggregate.filter.is_some() || self.nullable(&aggregate.argument);
            }
        }
        self.aggregation(input, keys, aggregates)
    }

    fn group_key(&mut self, item: &ast::Expr, outputs: &[ScopeColumn]) -> Result<Expr> {
        // Unlike in `ORDER BY`, a column of the input hides an output of the same name.
        let output = match item {
            ast::Expr::Nested(inner) => return self.group_key(inner, outputs),
            ast::Expr::Identifier(name) if find(&self.level().scope.columns, &names::folded(name))?.is_none() => {
                find(outputs, &names::folded(name))?
            }
            _ => output_by_position(item, outputs, "GROUP BY")?,
        };
        let Some(ScopeColumn { expr, .. }) = output else {
            return self.in_clause(Clause::GroupBy, |binder| binder.expr(item));
        };
        let read = self.variables_behind(expr);
        let level = self.level();
        if level.aggregates.iter().any(|(variable, _)| read.contains(variable)) {
            Err(Error::new(Code::Grouping, "aggregate functions are not allowed in GROUP BY"))
        } else if level.windows.iter().any(|(variable, ..)| read.contains(variable)) {
            Err(Error::new(Code::Windowing, "window functions are not allowed in GROUP BY"))
        } else {
            Ok(expr.clone())
        }
    }

    /// A column whose table's primary key is among the `keys` can be added to them without splitting any group.
    fn determined_by(&mut self, keys: &Keys, variable: Variable) -> Result<Expr> {
        let is_key = |column: &ScopeColumn| keys.iter().any(|(key, _)| *key == column.expr);
        let ranges = self.level().scope.ranges.iter();
        let pinned =
            ranges.filter(|range| !range.key.is_empty() && range.key.iter().all(|&i| is_key(&range.columns[i])));
        let found = pinned.flat_map(|range| &range.columns).find(|column| Variable::of(&column.expr) == Some(variable));
        found.map(|column| column.expr.clone()).ok_or_else(|| {
            let label = &self.facts(variable).label;
            let message =
                format!("column \"{label}\" must appear in the GROUP BY clause or be used in an aggregate function");
            Error::new(Code::Grouping, message)
        })
    }

    fn aggregation(
        &mut self,
        input: LogicalRows,
        keys: Keys,
        mut aggregates: Vec<(Variable, Aggregate)>,
    ) -> Result<LogicalRows> {
        let arguments = aggregates.iter().map(|(_, call)| call.filtered_argument()).collect_vec();
        let input = self.with_subqueries(input, keys.iter().map(|(key, _)| key).chain(&arguments))?;
        let (relation, positions) = input.with(keys.iter().map(|(key, _)| key.clone().canonical()));
        let mut variables = Vec::new();
        for (key, variable) in keys {
            if is_canonical(key.ty()) {
                variables.push(variable);
            } else {
                // The group of 1.50 and 1.500 is named by one of those, not by the canonical 1.5.
                variables.push(self.new_variable("?column?", true));
                aggregates.push((variable, Aggregate::new(AggregateFunction::Min, key)));
            }
        }
        variables.extend(aggregates.iter().map(|(variable, _)| variable));
        let placed = aggregates.into_iter().map(|(_, call)| input.place_aggregate(call));
        Ok(LogicalRows { relation: relation.aggregate(positions, placed.collect()), variables })
    }

    /// Replaces the largest parts of `expr` that are keys.
    fn read_keys(&mut self, expr: &mut Expr, keys: &Keys) {
        if let Some((key, variable)) = keys.iter().find(|(key, _)| key == expr) {
            *expr = variable.read(key.ty());
        } else if let Some((candidates, mut test)) = self.as_search(expr) {
            // The left side of an `IN` is ours to restate, though it now lives inside the subquery.
            self.read_keys(&mut test, keys);
            *expr = self.any_exist(candidates.filter(test));
        } else {
            expr.children_mut().for_each(|child| self.read_keys(child, keys));
        }
    }
}
