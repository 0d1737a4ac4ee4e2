//! `GROUP BY`: builds the aggregation, and rewrites the expressions that come after it.
//!
//! A grouping column keeps its variable, so an expression that reads it needs no change, even within a subquery. Every
//! other variable of the input is gone after the aggregation, and reading one is an error.

use deltaflow_ir::{Aggregate, AggregateFunction, Operator};
use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Coercion, Expr};
use itertools::Itertools;
use sqlparser::ast;

use super::grouping_sets::{Grouping, KeySet, unmark};
use super::outputs::output_by_position;
use super::scope::{ScopeColumn, find};
use super::{Binder, Clause};
use crate::algebra::equality::is_canonical;
use crate::algebra::{LogicalRows, Variable, check_size};
use crate::names;

/// The grouping expressions, each with the variable that holds it after the aggregation.
type Keys = Vec<(Expr, Variable)>;

impl Binder<'_> {
    /// Aggregates `input`, and makes the `later` expressions read the result.
    pub(super) fn group(
        &mut self,
        input: LogicalRows,
        Grouping { keys, mut sets, constants }: Grouping,
        later: Vec<&mut Expr>,
    ) -> Result<LogicalRows> {
        let mut name = |key: Expr| match Variable::of(&key).filter(|&variable| input.has(variable)) {
            Some(variable) => (key, variable),
            None if let Some(constant) = constants.iter().find(|(known, _)| *known == key) => constant.clone(),
            None => {
                let nullable = self.nullable(&key);
                (key, self.new_variable("?column?", nullable))
            }
        };
        let mut keys: Keys = keys.into_iter().map(&mut name).collect();
        let varying: Keys = keys.iter().filter(|key| !constants.contains(key)).cloned().collect();
        for expr in later {
            self.read_keys(expr, &varying);
            unmark(expr);
            if sets.len() == 1 {
                read_widened_keys(expr, &varying)?;
            }
            for variable in self.variables_behind(expr) {
                if input.has(variable) && keys.iter().all(|(_, key)| *key != variable) {
                    let in_every_set = (0..keys.len()).filter(|key| sets.iter().all(|set| set.contains(key)));
                    let determined =
                        self.determined_by(&in_every_set.map(|key| keys[key].clone()).collect(), variable)?;
                    sets.iter_mut().for_each(|set| _ = set.insert(keys.len()));
                    keys.push((determined, variable));
                }
            }
        }
        self.align_lists()?;
        let mut aggregates = std::mem::take(&mut self.level().aggregates);
        aggregates.iter_mut().flat_map(|(_, call)| call.exprs_mut()).for_each(unmark);
        let groupings = std::mem::take(&mut self.level().groupings);
        if !sets.iter().any(KeySet::is_empty) {
            for (variable, aggregate) in &aggregates {
                self.facts(*variable).nullable &= aggregate.filter.is_some() || self.nullable(&aggregate.argument);
            }
        }
        if sets.len() == 1 && groupings.is_empty() {
            return self.aggregation(input, keys, aggregates);
        }

        // Each set is aggregated by itself. Its rows get nulls for the keys that it lacks, and the values of
        // `grouping`.
        let mut inputs = Vec::new();
        for set in &sets {
            let rows = self.aggregation(
                input.clone(),
                set.iter().map(|&key| keys[key].clone()).collect(),
                aggregates.clone(),
            )?;
            let mut columns = Vec::new();
            for (position, (key, variable)) in keys.iter().enumerate() {
                let value =
                    rows.position(*variable).filter(|_| set.contains(&position)).map(|at| rows.relation.column(at));
                columns.push(value.map_or(Ok(Expr::null(key.ty())), |value| value.cast(key.ty(), Coercion::Explicit))?);
                self.facts(*variable).nullable |= !set.contains(&position);
            }
            columns.extend(aggregates.iter().map(|(variable, call)| variable.read(call.ty())));
            for (_, arguments) in &groupings {
                columns.push(Expr::Literal(missing_keys(arguments, &keys, set)?.into(), Type::Int4));
            }
            inputs.push(rows.project(columns));
        }
        let variables =
            keys.iter().map(|(_, variable)| variable).chain(aggregates.iter().map(|(variable, _)| variable));
        let variables = variables.chain(groupings.iter().map(|(variable, _)| variable)).copied().collect();
        let relation = if inputs.len() == 1 { inputs.remove(0) } else { Operator::Union { inputs }.into() };
        check_size(&relation)?;
        Ok(LogicalRows { relation, variables })
    }

    pub(super) fn group_key(&mut self, item: &ast::Expr, outputs: &[ScopeColumn]) -> Result<Expr> {
        // Unlike in `ORDER BY`, a column of the input hides an output of the same name.
        let output = match item {
            ast::Expr::Nested(inner) => return self.group_key(inner, outputs),
            ast::Expr::Identifier(name) if find(&self.level().scope.columns, &names::folded(name))?.is_none() => {
                find(outputs, &names::folded(name))?
            }
            _ => output_by_position(item, outputs, "GROUP BY")?,
        };
        let Some(output @ ScopeColumn { expr, .. }) = output else {
            let key = self.in_clause(Clause::GroupBy, |binder| binder.expr(item))?;
            self.level().grouped_outputs.extend(outputs.iter().position(|output| output.expr == key));
            return Ok(key);
        };
        self.level().grouped_outputs.extend(outputs.iter().position(|other| std::ptr::eq(other, output)));
        let read = self.variables_behind(expr);
        let level = self.level();
        if level.aggregates_any(&read) {
            Err(Error::new(Code::Grouping, "aggregate functions are not allowed in GROUP BY"))
        } else if level.windows.iter().any(|(variable, ..)| read.contains(variable)) {
            Err(Error::new(Code::Windowing, "window functions are not allowed in GROUP BY"))
        } else {
            Ok(expr.clone())
        }
    }

    /// Returns the column `variable` as one more key, which is allowed only if its table's primary key is among the
    /// `keys`. It then splits no group.
    fn determined_by(&mut self, keys: &Keys, variable: Variable) -> Result<Expr> {
        let is_key = |column: &ScopeColumn| keys.iter().any(|(key, _)| *key == column.expr);
        let ranges = self.level().scope.ranges.iter();
        let pinned =
            ranges.filter(|range| !range.key.is_empty() && range.key.iter().all(|&i| is_key(&range.columns[i])));
        let mut columns = pinned.flat_map(|range| range.columns.iter().chain(range.later_columns.iter().flatten()));
        let found = columns.find(|column| Variable::of(&column.expr) == Some(variable));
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
        mut keys: Keys,
        mut aggregates: Vec<(Variable, Aggregate)>,
    ) -> Result<LogicalRows> {
        keys.iter_mut().for_each(|(key, _)| unmark(key));
        let arguments = aggregates.iter().map(|(_, call)| call.filtered_argument()).collect_vec();
        let input = self.with_subqueries(input, keys.iter().map(|(key, _)| key).chain(&arguments))?;
        let (relation, positions) = input.with(keys.iter().map(|(key, _)| key.clone().canonical()));
        let mut variables = Vec::new();
        for (key, variable) in keys {
            if is_canonical(key.ty()) {
                variables.push(variable);
            } else {
                // A group of 1.50 and 1.500 outputs one of those two values as its key, and not the canonical 1.5.
                variables.push(self.new_variable("?column?", true));
                aggregates.push((variable, Aggregate::new(AggregateFunction::Min, key)));
            }
        }
        variables.extend(aggregates.iter().map(|(variable, _)| variable));
        let placed = aggregates.into_iter().map(|(_, call)| input.place_aggregate(call));
        Ok(LogicalRows { relation: relation.aggregate(positions, placed.collect()), variables })
    }

    /// Replaces each largest subexpression of `expr` that is a grouping key with that key's variable.
    fn read_keys(&mut self, expr: &mut Expr, keys: &Keys) {
        if let Some((key, variable)) = keys.iter().find(|(key, _)| key == expr) {
            *expr = variable.read(key.ty());
        } else if let Some((candidates, mut test)) = self.as_search(expr) {
            // The left side of an `IN` belongs to this query and must be rewritten, although it has moved into the
            // subquery.
            self.read_keys(&mut test, keys);
            unmark(&mut test);
            *expr = self.any_exist(candidates.filter(test));
        } else {
            expr.children_mut().for_each(|child| self.read_keys(child, keys));
        }
    }
}

/// Finds the keys that are integers cast to numerics, as `extract` is. A cast or a comparison of one reads the integer itself.
fn read_widened_keys(expr: &mut Expr, keys: &Keys) -> Result<()> {
    match keys.iter().find(|(key, _)| key.widened_integer() == Some(expr)) {
        Some((key, variable)) => *expr = variable.read(key.ty()).cast(expr.ty(), Coercion::Explicit)?,
        None => expr.children_mut().try_for_each(|child| read_widened_keys(child, keys))?,
    }
    Ok(())
}

/// The value of `grouping(arguments)` for the rows of one grouping set.
fn missing_keys(arguments: &[Expr], keys: &Keys, set: &KeySet) -> Result<i64> {
    arguments.iter().try_fold(0, |bits, argument| {
        let message = "arguments to GROUPING must be grouping expressions of the associated query level";
        let position =
            keys.iter().position(|(key, _)| key == argument).ok_or_else(|| Error::new(Code::Grouping, message))?;
        Ok(bits << 1 | i64::from(!set.contains(&position)))
    })
}
