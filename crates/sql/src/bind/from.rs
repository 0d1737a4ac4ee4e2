//! `FROM`: tables, views, subqueries and the joins between them.

use std::mem::take;

use deltaflow_ir::{JoinType, Operator, Ranking, Window};
use deltaflow_model::{Code, Error, Result, SortKey, Type};
use deltaflow_scalar::postgres::unconstrained;
use deltaflow_scalar::{Coercion, Comparison, Expr, Function};
use itertools::Itertools;
use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use super::call::plain_arguments;
use super::input_order::InputOrder;
use super::operand::BoundOperand;
use super::scope::{Presence, Range, Scope, ScopeColumn, find};
use super::series::is_set_returning;
use super::{Binder, Clause, Query};
use crate::algebra::decorrelate::join;
use crate::algebra::{LogicalRows, Variable, check_size, free_variables};
use crate::errors::{syntax, unsupported};
use crate::{names, system};

#[derive(Clone, Copy, PartialEq)]
enum FromJoinKind {
    Inner,
    Left,
    Right,
    Full,
}

impl Binder<'_> {
    pub(super) fn from(&mut self, items: &[ast::TableWithJoins]) -> Result<(LogicalRows, Scope)> {
        let Some((first, rest)) = items.split_first() else { return Ok((LogicalRows::unit(), Scope::default())) };
        let (mut rows, mut scope) = self.joined(first, &[])?;
        for item in rest {
            let (next, mut names) = self.joined(item, &[&scope])?;
            scope.order = take(&mut scope.order).joined(&rows, &next, take(&mut names.order));
            scope.append(names)?;
            rows = self.join(rows, next, FromJoinKind::Inner, Expr::boolean(true))?;
        }
        Ok((rows, scope))
    }

    /// Gives new variables to the columns of `query`, under `alias` or else under its own `name`.
    pub(super) fn name_columns(
        &mut self,
        query: &Query,
        name: Option<String>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(LogicalRows, Scope)> {
        let name = alias.map(|alias| names::folded(&alias.name)).or(name);
        let mut variables = Vec::new();
        let mut columns = Vec::new();
        let titles = renamed(query.fields.iter().map(|field| field.name.clone()).collect(), alias)?;
        for (field, title) in query.fields.iter().zip(titles) {
            let variable = self.new_variable(name.iter().chain([&title]).join("."), field.nullable);
            if let Some(fields) = self.fields_of_column(&query.relation, variables.len()) {
                self.record_fields.insert(variable.read(field.ty), fields.clone());
            }
            let collation = query.collation(variables.len()).of_column();
            variables.push(variable);
            columns.push(ScopeColumn { name: title, expr: variable.read(field.ty), collation });
        }
        Ok((LogicalRows { relation: query.visible(), variables }, Scope::of(name, columns, Vec::new())))
    }

    /// Binds one item of `FROM` with its joins. `before` has the scopes that a `LATERAL` subquery in it may refer to.
    fn joined(&mut self, item: &ast::TableWithJoins, before: &[&Scope]) -> Result<(LogicalRows, Scope)> {
        let (mut rows, mut scope) = self.factor(&item.relation, before)?;
        for step in &item.joins {
            let (kind, constraint) = kind_of(&step.join_operator)?;
            let (mut right, mut names) = self.factor(&step.relation, &[before, &[&scope]].concat())?;
            let right_order = take(&mut names.order);
            let left_ranges = scope.ranges.len();
            let mut on = self.constraint(&mut scope, names, [&rows, &right], kind, constraint)?;
            if let JoinOperator::AsOf { match_condition, .. } = &step.join_operator {
                let bind = |binder: &mut Self| binder.condition(match_condition, "MATCH_CONDITION");
                let condition = self.in_scope(scope.clone(), bind)?;
                right = self.nearest(right, on, condition)?;
                on = Expr::boolean(true);
            }
            self.note_window_join(&on);
            if matches!(kind, FromJoinKind::Inner) {
                on = self.sparing_overlong(&rows, on)?;
            }
            scope.order = match (kind, &step.join_operator) {
                (_, JoinOperator::AsOf { .. }) => take(&mut scope.order),
                (FromJoinKind::Inner | FromJoinKind::Left, _) => {
                    take(&mut scope.order).joined(&rows, &right, right_order)
                }
                (FromJoinKind::Right | FromJoinKind::Full, _) => InputOrder::default(),
            };
            let (left_ranges, right_ranges) = scope.ranges.split_at_mut(left_ranges);
            if matches!(kind, FromJoinKind::Right | FromJoinKind::Full) {
                rows = self.marked(rows, left_ranges);
            }
            if matches!(kind, FromJoinKind::Left | FromJoinKind::Full) {
                right = self.marked(right, right_ranges);
            }
            rows = self.join(rows, right, kind, on)?;
        }
        Ok((rows, scope))
    }

    /// Prepares `rows`, which are those of `ranges`, to be padded by an outer join.
    fn marked(&mut self, mut rows: LogicalRows, ranges: &mut [Range]) -> LogicalRows {
        let mut presence = Presence::Unmarked;
        if self.marks_rows {
            let marker = self.new_variable("?column?", true);
            rows = LogicalRows {
                relation: rows.relation.extend([Expr::boolean(true)]),
                variables: [rows.variables, vec![marker]].concat(),
            };
            presence = Presence::Marked(marker.read(Type::Bool));
        }
        let present = ranges.iter_mut().filter(|range| matches!(range.presence, Presence::Always));
        present.for_each(|range| range.presence = presence.clone());
        rows
    }

    fn factor(&mut self, factor: &TableFactor, before: &[&Scope]) -> Result<(LogicalRows, Scope)> {
        match factor {
            TableFactor::Table { name, alias, args: None, sample: None, with_ordinality: false, .. } => {
                let (query, key) = self.named(name)?;
                let (rows, mut scope) = self.name_stored(name, &query, alias.as_ref())?;
                scope.ranges[0].key = key;
                scope.ranges[0].present_names = self.present_names(name);
                Ok((rows, scope))
            }
            TableFactor::Table {
                name,
                alias,
                args: Some(ast::TableFunctionArgs { args, settings: None }),
                sample: None,
                with_ordinality,
                ..
            }
            | TableFactor::Function { name, args, with_ordinality, alias, .. } => {
                let factor_name = name;
                let name = names::builtin(name);
                if super::time_windows::NAMES.contains(&&*name) && !with_ordinality {
                    return self.time_windows(&name, args, alias.as_ref());
                }
                let arguments = plain_arguments(args)?;
                if name == "pg_get_keywords" && arguments.is_empty() && !with_ordinality {
                    return self.name_columns(&system::keywords(), Some(name), alias.as_ref());
                }
                if !is_set_returning(&name) {
                    return self.in_scope(Scope::of_all(before)?, |binder| {
                        binder.one_row_function(factor_name, args, *with_ordinality, alias.as_ref())
                    });
                }
                let arguments = self.in_scope(Scope::of_all(before)?, |binder| binder.collated_operands(arguments))?;
                self.table_function(&name, arguments, *with_ordinality, alias.as_ref())
            }
            TableFactor::UNNEST { alias, array_exprs, with_offset: false, with_ordinality, .. } => {
                let arguments =
                    self.in_scope(Scope::of_all(before)?, |binder| binder.collated_operands(array_exprs))?;
                self.table_function("unnest", arguments, *with_ordinality, alias.as_ref())
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let visible = Scope::of_all(if *lateral { before } else { &[] })?;
                let query = self.in_scope(visible, |binder| binder.query(subquery))?;
                self.name_with_order(&query, None, alias.as_ref())
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let (rows, scope) = self.deeper(|binder| binder.joined(table_with_joins, before))?;
                let Some(alias) = alias else { return Ok((rows, scope)) };
                let titles = renamed(scope.columns.iter().map(|column| column.name.clone()).collect(), Some(alias))?;
                let columns =
                    titles.into_iter().zip(scope.columns).map(|(name, column)| ScopeColumn { name, ..column });
                let renamed = Scope::of(Some(names::folded(&alias.name)), columns.collect(), Vec::new());
                Ok((rows, Scope { order: scope.order, ..renamed }))
            }
            other => Err(unsupported(format_args!("FROM {other}"))),
        }
    }

    /// Binds a join's condition, and leaves the columns of the join's result in `scope`.
    fn constraint(
        &mut self,
        scope: &mut Scope,
        right: Scope,
        rows: [&LogicalRows; 2],
        kind: FromJoinKind,
        constraint: &JoinConstraint,
    ) -> Result<Expr> {
        let shared: Vec<String> = match constraint {
            JoinConstraint::On(on) => {
                scope.append(right)?;
                let bind = |binder: &mut Self| binder.in_clause(Clause::On, |binder| binder.condition(on, "JOIN/ON"));
                return self.in_scope(scope.clone(), bind);
            }
            JoinConstraint::None => Vec::new(),
            JoinConstraint::Using(columns) => columns.iter().map(|name| names::parts(name).join(".")).collect(),
            JoinConstraint::Natural => {
                let on_the_left = scope.columns.iter().map(|column| column.name.clone());
                on_the_left.filter(|name| right.columns.iter().any(|column| column.name == *name)).unique().collect()
            }
        };
        names::check_distinct(shared.iter())?;
        let mut merged = Vec::new();
        let mut equalities = Vec::new();
        for name in &shared {
            let columns = [shared_column(scope, name, "left")?, shared_column(&right, name, "right")?];
            let collations = columns.map(|column| column.collation);
            let columns = columns.map(|column| column.expr.clone());
            let sides = Vec::from(columns.clone().map(BoundOperand::from));
            let copies = self.copy_row(&sides)?;
            let mut values = self.unify("JOIN/USING", copies)?;
            // An inner join shows the right value if only the left one has to be converted.
            let is_converted = [0, 1]
                .map(|side| self.type_as_declared(rows[side], &columns[side]) != unconstrained(values[side].ty()));
            equalities.push(self.apply("=", sides)?);
            let (expr, collation) = match kind {
                FromJoinKind::Inner if is_converted == [true, false] => (values.remove(1), collations[1]),
                FromJoinKind::Inner | FromJoinKind::Left => (values.remove(0), collations[0]),
                FromJoinKind::Right => (values.remove(1), collations[1]),
                FromJoinKind::Full => (Expr::Coalesce(values), collations[0].with(collations[1])),
            };
            merged.push(ScopeColumn { name: name.clone(), expr, collation });
        }
        scope.append(right)?;
        scope.columns.retain(|column| !shared.contains(&column.name));
        scope.columns.splice(..0, merged);
        Ok(Expr::and(equalities))
    }

    fn join(&mut self, left: LogicalRows, right: LogicalRows, kind: FromJoinKind, on: Expr) -> Result<LogicalRows> {
        let lateral = || free_variables(&right.relation).into_iter().any(|variable| left.has(variable));
        if matches!(kind, FromJoinKind::Right | FromJoinKind::Full) && lateral() {
            return Err(syntax("a LATERAL subquery cannot refer to the other side of a RIGHT or FULL join"));
        }
        let rows = match kind {
            FromJoinKind::Inner if self.has_subquery(&on) => {
                self.filter(join(&left, &left, &right, JoinType::Inner, Expr::boolean(true)), on)?
            }
            FromJoinKind::Inner => join(&left, &left, &right, JoinType::Inner, on),
            FromJoinKind::Left => self.matching(&left, &right, JoinType::Left, on)?,
            FromJoinKind::Right => self.matching(&right, &left, JoinType::Left, on)?,
            FromJoinKind::Full => self.full_join(&left, &right, on)?,
        };
        let padded = [(&left, FromJoinKind::Right), (&right, FromJoinKind::Left)];
        for (side, _) in padded.into_iter().filter(|(_, by)| kind == *by || kind == FromJoinKind::Full) {
            side.variables.iter().for_each(|&variable| self.facts(variable).nullable = true);
        }
        check_size(&rows.relation)?;
        Ok(rows)
    }

    /// For `ASOF JOIN`, keeps the one row of `right` that passes `on` and `condition` and is closest in time.
    fn nearest(&self, right: LogicalRows, on: Expr, condition: Expr) -> Result<LogicalRows> {
        let is_right = |side: &Expr| Variable::of(unwidened(side)).is_some_and(|variable| right.has(variable));
        let (time, how) = match &condition {
            Expr::Call(Function::Compare(how), sides, _) if is_right(&sides[0]) => (&sides[0], *how),
            Expr::Call(Function::Compare(how), sides, _) => (&sides[1], how.flipped()),
            other => (other, Comparison::Eq),
        };
        let column = Variable::of(unwidened(time)).and_then(|time| right.position(time));
        let Some(column) = column.filter(|_| !matches!(how, Comparison::Eq | Comparison::Ne)) else {
            return Err(syntax("MATCH_CONDITION must compare a column of the right side by <, <=, > or >="));
        };
        let order =
            vec![SortKey { column, descending: matches!(how, Comparison::Lt | Comparison::Le), nulls_first: false }];
        let LogicalRows { relation: input, variables } = self.filter(right, Expr::and([on, condition]))?;
        let window = Window { group: Vec::new(), order, ranking: Ranking::RowNumber };
        Ok(LogicalRows { relation: Operator::Top { input, window, offset: 0, limit: Some(1) }.into(), variables })
    }

    /// Joins two sides. A condition with subqueries becomes a filter of the right side, correlated with the left.
    fn matching(&self, left: &LogicalRows, right: &LogicalRows, kind: JoinType, on: Expr) -> Result<LogicalRows> {
        Ok(if self.has_subquery(&on) {
            join(left, left, &self.filter(right.clone(), on)?, kind, Expr::boolean(true))
        } else {
            join(left, left, right, kind, on)
        })
    }

    fn full_join(&self, left: &LogicalRows, right: &LogicalRows, on: Expr) -> Result<LogicalRows> {
        if !self.has_subquery(&on) {
            return Ok(join(left, left, right, JoinType::Full, on));
        }
        let matched = self.matching(left, right, JoinType::Left, on.clone())?;
        let unmatched = self.matching(right, left, JoinType::Anti, on)?.relation;
        let padded = left.relation.types().iter().map(|&ty| Expr::null(ty)).chain(unmatched.columns()).collect();
        let inputs = vec![matched.relation, unmatched.project(padded)];
        Ok(LogicalRows { relation: Operator::Union { inputs }.into(), variables: matched.variables })
    }
}

/// A side of a comparison without the cast that brought it to the other side's type, which keeps the order of values.
fn unwidened(side: &Expr) -> &Expr {
    match side {
        Expr::Call(Function::Cast, from, to) if Expr::null(from[0].ty()).cast(*to, Coercion::Implicit).is_ok() => {
            &from[0]
        }
        _ => side,
    }
}

/// The names of some columns, after an alias such as `t (a, b)` has replaced the first few.
pub(super) fn renamed(mut names: Vec<String>, alias: Option<&ast::TableAlias>) -> Result<Vec<String>> {
    let Some(ast::TableAlias { name, columns, .. }) = alias else { return Ok(names) };
    if columns.len() > names.len() {
        let available = names.len();
        let specified = columns.len();
        return Err(syntax(format!(
            "table \"{name}\" has {available} columns available but {specified} columns specified"
        )));
    }
    names.splice(..columns.len(), columns.iter().map(|column| names::folded(&column.name)));
    Ok(names)
}

fn kind_of(operator: &JoinOperator) -> Result<(FromJoinKind, &JoinConstraint)> {
    let (kind, constraint) = match operator {
        JoinOperator::CrossJoin(none @ JoinConstraint::None) => return Ok((FromJoinKind::Inner, none)),
        JoinOperator::AsOf { constraint, .. } => return Ok((FromJoinKind::Left, constraint)),
        JoinOperator::Join(constraint) | JoinOperator::Inner(constraint) => (FromJoinKind::Inner, constraint),
        JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) => (FromJoinKind::Left, constraint),
        JoinOperator::Right(constraint) | JoinOperator::RightOuter(constraint) => (FromJoinKind::Right, constraint),
        JoinOperator::FullOuter(constraint) => (FromJoinKind::Full, constraint),
        _ => return Err(unsupported("this kind of join")),
    };
    match constraint {
        JoinConstraint::None => Err(syntax("JOIN needs ON or USING").with_hint("For every pair, write CROSS JOIN.")),
        _ => Ok((kind, constraint)),
    }
}

fn shared_column<'a>(scope: &'a Scope, name: &str, side: &str) -> Result<&'a ScopeColumn> {
    find(&scope.columns, name)?.ok_or_else(|| {
        let message = format!("column \"{name}\" specified in USING clause does not exist in {side} table");
        Error::new(Code::UndefinedColumn, message)
    })
}
