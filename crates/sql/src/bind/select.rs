//! One `SELECT`. Its clauses are all bound first, and then applied in the order that gives them their meaning:
//!
//! ```text
//! FROM ─▶ WHERE ─▶ GROUP BY ─▶ HAVING ─▶ window functions ─▶ series ─▶ select list ─▶ DISTINCT
//! ```

use deltaflow_model::{Code, Error, Field, Result, SortKey};
use deltaflow_plan::{Operator, Ranking, Relation, Window};
use deltaflow_scalar::Expr;
use itertools::Itertools;
use sqlparser::ast;

use super::order::Ordering;
use super::scope::Column;
use super::{Binder, Clause, Query};
use crate::algebra::{Rows, equality, position_or_push, project};
use crate::errors::refuse_any;

/// The clauses that say what becomes of the rows at the very end.
struct Finish {
    outputs: Vec<Column>,
    order: Vec<Ordering>,
    distinct: Distinct,
}

enum Distinct {
    No,
    Rows,
    On(Vec<Expr>),
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, order_by: Option<&ast::OrderBy>) -> Result<Query> {
        refuse_foreign_clauses(select)?;
        self.in_new_level(Clause::From, |binder| {
            let (mut rows, scope) = binder.from(&select.from)?;
            binder.level().scope = scope;
            if let Some(predicate) = binder.optional_condition(select.selection.as_ref(), Clause::Where)? {
                rows = binder.filter(rows, predicate)?;
            }
            binder.level().clause = Clause::Output;
            binder.name_windows(&select.named_window)?;
            binder.after_where(rows, select, order_by)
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
            binder.finish(rows, Finish { outputs, order, distinct: Distinct::No })
        })
    }

    fn after_where(&mut self, mut rows: Rows, select: &ast::Select, order_by: Option<&ast::OrderBy>) -> Result<Query> {
        let outputs = self.outputs(&select.projection)?;
        let keys = self.group_keys(&select.group_by, &outputs)?;
        let mut having = self.optional_condition(select.having.as_ref(), Clause::Having)?;
        let order = self.order_by(order_by, &outputs)?;
        let distinct = self.distinct(select.distinct.as_ref(), &outputs)?;
        let mut finish = Finish { outputs, order, distinct };
        let mut series = self.take_series(keys.as_deref().unwrap_or_default())?;
        let mut windows = std::mem::take(&mut self.level().windows);

        if keys.is_some() || having.is_some() || !self.level().aggregates.is_empty() {
            let in_windows = windows.iter_mut().flat_map(|(_, over, call)| over.exprs_mut().chain(call.exprs_mut()));
            let counts = series.iter_mut().flat_map(|(_, counts)| counts);
            let later = finish.exprs_mut().chain(&mut having).chain(in_windows).chain(counts).collect();
            rows = self.group(rows, keys.unwrap_or_default(), later)?;
        }
        if let Some(predicate) = having {
            rows = self.filter(rows, predicate)?;
        }
        if self.levels.len() == 1 && std::mem::take(&mut self.emits_final) {
            rows = self.only_final(rows, !windows.is_empty())?;
        }
        rows = self.with_windows(rows, windows)?;
        if let Some(series) = series {
            rows = self.with_series(rows, series)?;
        }
        self.finish(rows, finish)
    }

    pub(super) fn optional_condition(&mut self, condition: Option<&ast::Expr>, clause: Clause) -> Result<Option<Expr>> {
        self.in_clause(clause, |binder| condition.map(|syntax| binder.condition(syntax, clause.name())).transpose())
    }

    fn distinct(&mut self, clause: Option<&ast::Distinct>, outputs: &[Column]) -> Result<Distinct> {
        Ok(match clause {
            None | Some(ast::Distinct::All) => Distinct::No,
            Some(ast::Distinct::Distinct) => Distinct::Rows,
            Some(ast::Distinct::On(keys)) => {
                Distinct::On(keys.iter().map(|key| self.sort_key(key, outputs, "DISTINCT ON")).try_collect()?)
            }
        })
    }

    fn finish(&mut self, rows: Rows, mut finish: Finish) -> Result<Query> {
        finish.check_order()?;
        let rows = self.with_subqueries(rows, finish.exprs_mut().map(|expr| &*expr))?;
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for Column { name, expr } in finish.outputs {
            fields.push(Field { name, ty: expr.ty(), nullable: self.nullable(&expr) });
            columns.push(expr);
        }
        let mut column_for = |key: &Expr| position_or_push(&mut columns, key.clone().canonical());
        let order = finish.order.iter().map(|ordering| ordering.at(column_for(&ordering.expr)));
        let order: Vec<SortKey> = order.unique_by(|key| key.column).collect();
        let (relation, order) = match finish.distinct {
            Distinct::No => (rows.project(columns), order),
            Distinct::Rows => (equality::distinct(rows.project(columns)), order),
            Distinct::On(keys) => {
                let group = keys.iter().map(column_for).unique().collect();
                first_of_each(rows.project(columns), group, order, fields.len())
            }
        };
        Ok(Query { relation, fields, order })
    }
}

impl Finish {
    fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let keys = if let Distinct::On(keys) = &mut self.distinct { &mut keys[..] } else { &mut [] };
        let outputs = self.outputs.iter_mut().map(|output| &mut output.expr);
        outputs.chain(self.order.iter_mut().map(|ordering| &mut ordering.expr)).chain(keys)
    }

    /// Rows that `DISTINCT` makes one must not be told apart by the order.
    fn check_order(&self) -> Result<()> {
        let mut sorted_by = self.order.iter().map(|ordering| &ordering.expr).unique();
        let complaint = match &self.distinct {
            Distinct::Rows if !sorted_by.all(|key| self.outputs.iter().any(|output| output.expr == *key)) => {
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
            }
            Distinct::On(keys) if !sorted_by.take(keys.iter().unique().count()).all(|key| keys.contains(key)) => {
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
            }
            _ => return Ok(()),
        };
        Err(Error::new(Code::InvalidReference, complaint))
    }
}

/// `DISTINCT ON`, and the order of its result. That needs only the keys, so the columns that just pick winners can go.
fn first_of_each(input: Relation, group: Vec<usize>, order: Vec<SortKey>, visible: usize) -> (Relation, Vec<SortKey>) {
    let (between, within): (Vec<SortKey>, _) = order.into_iter().partition(|key| group.contains(&key.column));
    let width = between.iter().map(|key| key.column + 1).fold(visible, usize::max);
    let kept = input.columns().into_iter().take(width).collect();
    let window = Window { group, order: within, ranking: Ranking::RowNumber };
    (project(Operator::Top { input, window, offset: 0, limit: Some(1) }.into(), kept), between)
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
