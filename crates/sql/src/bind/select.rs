//! One `SELECT`. Its clauses are all bound first, and then applied in the order that gives them their meaning:
//!
//! ```text
//! FROM ─▶ WHERE ─▶ GROUP BY ─▶ HAVING ─▶ window functions ─▶ series ─▶ select list ─▶ DISTINCT
//! ```

use deltaflow_ir::{Operator, Ranking, Relation, Window};
use deltaflow_model::{Code, Error, Field, Result, SortKey};
use deltaflow_scalar::Expr;
use itertools::Itertools;
use sqlparser::ast;

use super::grouping_sets::has_sets;
use super::input_order::InputOrder;
use super::order::Ordering;
use super::scope::ScopeColumn;
use super::{Binder, Clause, Query};
use crate::algebra::{LogicalRows, Variable, equality, position_or_push, project};
use crate::errors::refuse_any;

/// The clauses that are applied last: the select list, `ORDER BY` and `DISTINCT`.
struct Finish {
    outputs: Vec<ScopeColumn>,
    /// The `ORDER BY` clause.
    order: Vec<Ordering>,
    /// The order that the rows already have. It is applied after `order`, and so breaks its ties.
    carried: InputOrder,
    distinct: DistinctClause,
}

enum DistinctClause {
    No,
    Rows,
    On(Vec<Expr>),
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, order_by: Option<&ast::OrderBy>) -> Result<Query> {
        refuse_foreign_clauses(select)?;
        if !self.levels.is_empty() || self.marks_rows {
            return self.select_once(select, order_by);
        }
        // Few queries use the whole row of an outer join's padded side, so a query is first bound without what that
        // needs.
        let named_queries = self.named_queries.len();
        let emits_final = self.emits_final;
        let bound = self.select_once(select, order_by);
        if bound.is_ok() || !self.marks_rows {
            return bound;
        }
        self.levels.clear();
        self.named_queries.truncate(named_queries);
        self.emits_final = emits_final;
        self.select_once(select, order_by)
    }

    fn select_once(&mut self, select: &ast::Select, order_by: Option<&ast::OrderBy>) -> Result<Query> {
        self.in_new_level(Clause::From, |binder| {
            let (mut rows, scope) = binder.from(&select.from)?;
            binder.level().scope = scope;
            binder.name_windows(&select.named_window)?;
            // PostgreSQL binds the select list before `WHERE`, which matters only to the types of parameters.
            let list =
                |binder: &mut Self| binder.in_clause(Clause::Output, |binder| binder.outputs(&select.projection));
            binder.level().has_sets = has_sets(&select.group_by);
            let early = binder.is_only_described().then(|| list(binder)).transpose()?;
            binder.level().has_sets = false;
            if let Some(predicate) = binder.optional_condition(select.selection.as_ref(), Clause::Where)? {
                let predicate = binder.sparing_overlong(&rows, predicate)?;
                rows = binder.filter(rows, predicate)?;
            }
            binder.level().clause = Clause::Output;
            // Any column may be a key that a grouping set lacks, so what is bound from here on must allow for null.
            if has_sets(&select.group_by) {
                refuse_any(&[(binder.levels.len() == 1 && binder.emits_final, "EMIT FINAL with grouping sets")])?;
                rows.variables.iter().for_each(|&variable| binder.facts(variable).nullable = true);
                binder.level().has_sets = true;
            }
            let outputs = early.map_or_else(|| list(binder), Ok)?;
            binder.after_where(rows, outputs, select, order_by)
        })
    }

    /// Sorts the result of a set operation or of `VALUES`.
    pub(super) fn sorted(&mut self, query: Query, order_by: Option<&ast::OrderBy>) -> Result<Query> {
        if order_by.is_none() {
            return Ok(query);
        }
        self.in_new_level(Clause::Values, |binder| {
            let (rows, scope) = binder.name_columns(&query, None, None)?;
            let outputs = scope.columns.clone();
            binder.level().scope = scope;
            let order = binder.order_by(order_by, &outputs)?;
            binder.finish(rows, Finish { outputs, order, carried: InputOrder::default(), distinct: DistinctClause::No })
        })
    }

    /// Binds and applies all the clauses that come after `WHERE`.
    fn after_where(
        &mut self,
        mut rows: LogicalRows,
        mut outputs: Vec<ScopeColumn>,
        select: &ast::Select,
        order_by: Option<&ast::OrderBy>,
    ) -> Result<Query> {
        // Bind every clause first. That collects the query's aggregates, window functions and set-returning functions.
        // For the types of parameters, `GROUP BY` comes last, as in PostgreSQL, unless it may change the outputs.
        let groups_last = self.is_only_described() && !self.level().has_sets;
        let keys = (!groups_last).then(|| self.group_by(&select.group_by, &mut outputs)).transpose()?;
        let mut having = self.optional_condition(select.having.as_ref(), Clause::Having)?;
        let mut order = self.order_by(order_by, &outputs)?;
        let keys = keys.map_or_else(|| self.group_by(&select.group_by, &mut outputs), Ok)?;
        let distinct = self.distinct(select.distinct.as_ref(), &outputs)?;
        outputs.iter_mut().for_each(|output| self.follow_other_uses(&mut output.expr));
        order.iter_mut().for_each(|term| self.follow_other_uses(&mut term.expr));
        let fields_of = |(at, output): (usize, &ScopeColumn)| Some((at, self.fields_of_value(&output.expr)?.clone()));
        let records = Vec::from_iter(outputs.iter().enumerate().filter_map(fields_of));
        let mut finish = Finish { outputs, order, carried: InputOrder::default(), distinct };
        finish.check_order()?;
        let mut input_order = self.level().scope.order.clone();
        let mut series = self.take_series(keys.as_ref().map_or(&[], |grouping| &grouping.keys))?;
        let mut windows = std::mem::take(&mut self.level().windows);

        // Apply the clauses in their logical order, starting with the aggregation.
        if keys.is_some()
            || having.is_some()
            || !self.level().aggregates.is_empty()
            || !self.level().groupings.is_empty()
        {
            let in_windows = windows.iter_mut().flat_map(|(_, over, call)| over.exprs_mut().chain(call.exprs_mut()));
            let counts = series.iter_mut().flat_map(|(_, counts)| counts);
            let later = finish.exprs_mut().chain(&mut having).chain(in_windows).chain(counts).collect();
            rows = self.group(rows, keys.unwrap_or_default(), later)?;
            input_order = InputOrder::default();
        }
        if let Some(predicate) = having {
            let predicate = self.sparing_overlong(&rows, predicate)?;
            rows = self.filter(rows, predicate)?;
        }
        if self.levels.len() == 1 && std::mem::take(&mut self.emits_final) {
            rows = self.only_final(rows, &mut finish.outputs, !windows.is_empty())?;
        }
        input_order = input_order.through_windows(&mut windows);
        rows = self.with_windows(rows, windows)?;

        // `DISTINCT ON` picks by the input's order where its own leaves a choice. Otherwise an `ORDER BY` replaces it.
        if finish.order.is_empty() || matches!(finish.distinct, DistinctClause::On(_)) {
            finish.carried = input_order;
        }
        if let Some(series) = series {
            rows = self.before_series(rows, &mut finish, series.0)?;
            rows = self.with_series(rows, series)?;
        }
        let query = self.finish(rows, finish)?;
        self.record_columns.extend(records.into_iter().map(|(at, fields)| ((query.relation.clone(), at), fields)));
        let casts = std::mem::take(&mut self.level().cast_outputs);
        self.cast_columns.extend(casts.into_iter().map(|(at, declared)| ((query.relation.clone(), at), declared)));
        Ok(query)
    }

    /// Applies what must precede the select list's set-returning functions. PostgreSQL runs those after `ORDER BY` and
    /// `DISTINCT ON`, unless these clauses read their results, so each row's series stays whole and in order.
    /// `position` numbers the rows of a series.
    fn before_series(&mut self, mut rows: LogicalRows, finish: &mut Finish, position: Variable) -> Result<LogicalRows> {
        let distinct_keys = if let DistinctClause::On(keys) = &finish.distinct { keys.clone() } else { Vec::new() };
        let sorted_by = finish.order.iter().map(|term| &term.expr).chain(&distinct_keys).cloned().collect_vec();
        let reads_series = sorted_by.iter().any(|key| self.variables_behind(key).contains(&position));
        if !finish.order.is_empty() && !distinct_keys.is_empty() && !reads_series {
            rows = self.with_subqueries(rows, &sorted_by)?;
            let terms = finish.order.iter().map(Ordering::canonical).chain(finish.carried.keys(&[])).collect_vec();
            let keys = distinct_keys.iter().cloned().map(Expr::canonical);
            let (input, mut group) = rows.with(keys.chain(terms.iter().map(|term| term.expr.clone())));
            let columns = group.split_off(distinct_keys.len());
            let order = terms.iter().zip(columns).map(|(term, column)| term.at(column)).collect();
            let width = rows.variables.len();
            rows.relation = first_of_each(input, group.into_iter().unique().collect(), order).select(0..width);
            finish.order.retain(|term| distinct_keys.contains(&term.expr));
            finish.carried = InputOrder::default();
            finish.distinct = DistinctClause::No;
        }
        finish.carried = std::mem::take(&mut finish.carried).expanded(&rows, InputOrder::of_series(position));
        Ok(rows)
    }

    pub(super) fn optional_condition(&mut self, condition: Option<&ast::Expr>, clause: Clause) -> Result<Option<Expr>> {
        self.in_clause(clause, |binder| condition.map(|syntax| binder.condition(syntax, clause.name())).transpose())
    }

    fn distinct(&mut self, clause: Option<&ast::Distinct>, outputs: &[ScopeColumn]) -> Result<DistinctClause> {
        Ok(match clause {
            None | Some(ast::Distinct::All) => DistinctClause::No,
            Some(ast::Distinct::Distinct) => DistinctClause::Rows,
            Some(ast::Distinct::On(keys)) => {
                DistinctClause::On(keys.iter().map(|key| self.sort_key(key, outputs, "DISTINCT ON")).try_collect()?)
            }
        })
    }

    fn finish(&mut self, rows: LogicalRows, mut finish: Finish) -> Result<Query> {
        let rows = self.with_subqueries(rows, finish.exprs_mut().map(|expr| &*expr))?;
        let mut fields = Vec::new();
        let mut columns = Vec::new();
        let collations = finish.outputs.iter().map(|output| output.collation).collect();
        for ScopeColumn { name, expr, .. } in finish.outputs {
            fields.push(Field { name, ty: expr.ty(), nullable: self.nullable(&expr) });
            columns.push(expr);
        }
        let carried =
            if matches!(finish.distinct, DistinctClause::Rows) { Vec::new() } else { finish.carried.keys(&columns) };
        let mut declared_keys = finish.order.iter().map(|term| term.canonical().expr).unique().count();
        let mut declared = finish.order;
        if let DistinctClause::On(keys) = &finish.distinct
            && !carried.is_empty()
        {
            // PostgreSQL sorts by the keys to find the groups, so they order the result, and not the input's order.
            declared.extend(keys.iter().cloned().map(Ordering::ascending));
        }

        // Each sort key gets a column, which is hidden unless it is also an output.
        let terms = declared.iter().map(Ordering::canonical).chain(carried);
        let order = terms.map(|term| term.at(position_or_push(&mut columns, term.expr.clone())));
        let mut order = order.unique_by(|key| key.column).collect_vec();

        let relation = match finish.distinct {
            DistinctClause::No => rows.project(columns),
            DistinctClause::Rows => equality::distinct(rows.project(columns)),
            DistinctClause::On(keys) => {
                let column_for = |key: Expr| position_or_push(&mut columns, key.canonical());
                let group = keys.into_iter().map(column_for).unique().collect_vec();
                let firsts = first_of_each(rows.project(columns), group.clone(), order.clone());
                // The result is in the order of the keys, so the columns that only pick each group's row can go.
                order.retain(|key| group.contains(&key.column));
                declared_keys = declared_keys.min(order.len());
                let width = order.iter().map(|key| key.column + 1).fold(fields.len(), usize::max);
                let kept = firsts.columns().into_iter().take(width).collect();
                project(firsts, kept)
            }
        };
        Ok(Query { relation, fields, collations, order, declared_keys })
    }
}

impl Finish {
    fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let keys = if let DistinctClause::On(keys) = &mut self.distinct { &mut keys[..] } else { &mut [] };
        let outputs = self.outputs.iter_mut().map(|output| &mut output.expr);
        outputs.chain(self.order.iter_mut().map(|ordering| &mut ordering.expr)).chain(keys)
    }

    /// Fails if `ORDER BY` sorts by a value in which the rows that `DISTINCT` merges may differ.
    fn check_order(&self) -> Result<()> {
        let mut sorted_by = self.order.iter().map(|ordering| &ordering.expr).unique();
        let complaint = match &self.distinct {
            DistinctClause::Rows if !sorted_by.all(|key| self.outputs.iter().any(|output| output.expr == *key)) => {
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
            }
            DistinctClause::On(keys) if !sorted_by.take(keys.iter().unique().count()).all(|key| keys.contains(key)) => {
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
            }
            _ => return Ok(()),
        };
        Err(Error::new(Code::InvalidReference, complaint))
    }
}

/// `DISTINCT ON`: the first row, by `order`, of those that agree on the columns `group`.
fn first_of_each(input: Relation, group: Vec<usize>, mut order: Vec<SortKey>) -> Relation {
    order.retain(|key| !group.contains(&key.column));
    let order = order.into_iter().unique_by(|key| key.column).collect();
    let window = Window { group, order, ranking: Ranking::RowNumber };
    Operator::Top { input, window, offset: 0, limit: Some(1) }.into()
}

fn refuse_foreign_clauses(select: &ast::Select) -> Result<()> {
    refuse_any(&[
        (select.into.is_some(), "SELECT INTO"),
        (select.top.is_some(), "TOP"),
        (select.qualify.is_some(), "QUALIFY"),
        (select.prewhere.is_some(), "PREWHERE"),
        (select.exclude.is_some(), "EXCLUDE"),
        (!select.lateral_views.is_empty(), "LATERAL VIEW"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (!select.cluster_by.is_empty() || !select.distribute_by.is_empty(), "CLUSTER BY or DISTRIBUTE BY"),
        (!select.sort_by.is_empty(), "SORT BY"),
    ])
}
