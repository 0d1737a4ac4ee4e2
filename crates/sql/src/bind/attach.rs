//! Joins subqueries to the rows whose expressions read them.
//!
//! Invariant: a subquery's column is kept only for the clause that reads it, since under a `CASE` it may have been
//! computed for only some of the rows.

use std::collections::BTreeMap;

use deltaflow_ir::JoinType;
use deltaflow_model::{Result, Value};
use deltaflow_scalar::{Expr, Function};

use super::Binder;
use super::subquery::{Subquery, SubqueryKind};
use crate::algebra::decorrelate::{join, join_on_demand};
use crate::algebra::{LogicalRows, Variable, can_fail, check_size, position_or_push, project};

/// The subqueries that some expressions read, each with the paths to it. A row needs it if all of some path holds.
type Demands = BTreeMap<Variable, Vec<Vec<Expr>>>;

impl Binder<'_> {
    /// Adds a column for each subquery in `exprs`.
    pub(super) fn with_subqueries<'e>(
        &self,
        rows: LogicalRows,
        exprs: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<LogicalRows> {
        self.attach(rows.clone(), &rows, exprs)
    }

    /// Keeps the rows for which `predicate` is true. Terms without subqueries are applied first, so that subqueries see
    /// fewer rows.
    pub(super) fn filter(&self, rows: LogicalRows, predicate: Expr) -> Result<LogicalRows> {
        let width = rows.variables.len();
        let terms = self.when_true(predicate, false).conjuncts();
        let (nested, plain): (Vec<Expr>, Vec<Expr>) = terms.into_iter().partition(|term| self.has_subquery(term));
        let source = rows.filter(Expr::and(plain));
        let mut rows = source.clone();
        let mut remaining = Vec::new();
        // `EXISTS` and `NOT EXISTS` become semi-joins and anti-joins. Any other subquery gets a column, which a filter
        // reads.
        for term in nested {
            let Some((subquery, kind)) = self.as_join(&term) else {
                remaining.push(term);
                continue;
            };
            rows = self.define(rows, &source, subquery.free.iter().copied().collect(), &Demands::new())?;
            let inner = LogicalRows { relation: project(subquery.relation.clone(), Vec::new()), variables: Vec::new() };
            rows = join(&rows, &source, &inner, kind, Expr::boolean(true));
            check_size(&rows.relation)?;
        }
        Ok(self.attach(rows, &source, &remaining)?.filter(Expr::and(remaining)).truncate(width))
    }

    fn attach<'e>(
        &self,
        rows: LogicalRows,
        source: &LogicalRows,
        exprs: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<LogicalRows> {
        let mut demands = Demands::new();
        for expr in exprs.into_iter().filter(|expr| self.has_subquery(expr)) {
            self.note_demands(expr, &mut Vec::new(), &mut demands);
        }
        self.define(rows, source, demands.keys().copied().collect(), &demands)
    }

    /// Records the subqueries that `expr` reads. `path` has the conditions, none of them ever null, under which `expr`
    /// is computed.
    ///
    /// For example, in `CASE WHEN a THEN 0 ELSE (subquery) END` the subquery is needed only where `a` is not true.
    fn note_demands(&self, expr: &Expr, path: &mut Vec<Expr>, demands: &mut Demands) {
        let depth = path.len();
        match expr {
            Expr::Case(branches, otherwise) => {
                for (condition, result) in branches {
                    self.note_demands(condition, path, demands);
                    path.push(condition.clone().test_true());
                    self.note_demands(result, path, demands);
                    path.pop();
                    path.push(!condition.clone().test_true());
                }
                self.note_demands(otherwise, path, demands);
            }
            Expr::Coalesce(choices) => {
                for choice in choices {
                    self.note_demands(choice, path, demands);
                    path.push(choice.clone().test_null());
                }
            }
            // The terms have no order, so any term without a subquery can decide the result before a subquery is
            // needed.
            Expr::And(terms) | Expr::Or(terms) => {
                let is_plain = |term: &&Expr| {
                    !(self.has_subquery(term) || term.columns().is_empty() || term.mentions_now() && term.can_fail())
                };
                let decides = |term: &Expr| if matches!(expr, Expr::Or(_)) { term.clone() } else { !term.clone() };
                path.extend(terms.iter().filter(is_plain).map(|term| !decides(term).or_null().test_true()));
                terms.iter().for_each(|term| self.note_demands(term, path, demands));
            }
            Expr::Column(..) => Variable::of(expr).into_iter().for_each(|read| self.note_demand(read, path, demands)),
            _ => expr.children().for_each(|child| self.note_demands(child, path, demands)),
        }
        path.truncate(depth);
    }

    /// Records that a variable is needed under `path`. A later path to a subquery ends before any subquery that the
    /// first lacks, since that could depend on this one.
    fn note_demand(&self, variable: Variable, path: &[Expr], demands: &mut Demands) {
        let Some(subquery) = self.subqueries.get(&variable) else { return };
        let paths = demands.entry(variable).or_default();
        let is_usable =
            |step: &&Expr| paths.first().is_none_or(|first| !self.has_subquery(step) || first.contains(step));
        let usable = path.iter().take_while(is_usable).cloned().collect();
        position_or_push(paths, usable);
        subquery.free.iter().for_each(|&free| self.note_demand(free, path, demands));
    }

    /// Adds a column for each subquery in `wanted` that the rows lack, after adding the subqueries that it reads.
    fn define(
        &self,
        mut rows: LogicalRows,
        source: &LogicalRows,
        wanted: Vec<Variable>,
        demands: &Demands,
    ) -> Result<LogicalRows> {
        for variable in wanted {
            let Some(subquery) = self.subqueries.get(&variable).filter(|_| !rows.has(variable)) else { continue };
            let paths = demands.get(&variable).map_or(&[][..], Vec::as_slice);
            let read = paths.iter().flatten().flat_map(Variable::all_in).chain(subquery.free.iter().copied());
            rows = self.define(rows, source, read.collect(), demands)?;
            rows = subquery.join_to(&rows, source, paths);
            check_size(&rows.relation)?;
        }
        Ok(rows)
    }

    /// `EXISTS` as a whole term is a semi-join, and `NOT EXISTS` an anti-join.
    fn as_join(&self, term: &Expr) -> Option<(&Subquery, JoinType)> {
        let (test, kind) = match term {
            Expr::Call(Function::Not, negated, _) => (&negated[0], JoinType::Anti),
            _ => (term, JoinType::Semi),
        };
        let subquery = self.subqueries.get(&Variable::of(test)?)?;
        (subquery.kind == SubqueryKind::Exists).then_some((subquery, kind))
    }

    /// A condition that is true exactly when `predicate` is true, or when it is false if `negated` is set. A filter
    /// treats null as false, so `IN` reduces to one `EXISTS`, and `NOT IN` to a conjunction of `NOT EXISTS`.
    fn when_true(&self, predicate: Expr, negated: bool) -> Expr {
        let never = Expr::boolean(false);
        let each = |terms: Vec<Expr>| terms.into_iter().map(move |term| self.when_true(term, negated));
        let all = |terms: Vec<Expr>| if terms.contains(&never) { never.clone() } else { Expr::and(terms) };
        let any = |terms: Vec<Expr>| Expr::or(terms.into_iter().filter(|term| *term != never));
        let nested = self.has_subquery(&predicate);
        match predicate {
            Expr::Literal(Value::Null, _) => never,
            Expr::Call(Function::Not, mut inner, _) if nested => self.when_true(inner.remove(0), !negated),
            Expr::And(terms) if nested && negated => any(each(terms).collect()),
            Expr::Or(terms) if nested && !negated => any(each(terms).collect()),
            Expr::And(terms) | Expr::Or(terms) if nested => all(each(terms).collect()),
            _ if negated => !predicate,
            _ => predicate,
        }
    }
}

impl Subquery {
    /// Each row followed by the subquery's value, which need only be right for the rows that take one of the `paths`.
    fn join_to(&self, rows: &LogicalRows, source: &LogicalRows, paths: &[Vec<Expr>]) -> LogicalRows {
        let relation = match self.kind {
            SubqueryKind::Value => self.relation.clone(),
            SubqueryKind::Exists => self.relation.clone().project(vec![Expr::boolean(true)]).distinct(),
        };
        let inner = LogicalRows { relation, variables: vec![self.value] };
        let is_always_needed = paths.is_empty() || paths.iter().any(Vec::is_empty);
        let is_needed =
            if is_always_needed { Expr::boolean(true) } else { Expr::or(paths.iter().map(|it| in_turn(it))) };
        let joined = if self.count.is_none() && (is_always_needed || !can_fail(&inner.relation)) {
            join(rows, source, &inner, JoinType::Left, Expr::boolean(true))
        } else {
            join_on_demand(rows, &rows.clone().filter(is_needed), &inner, self.count)
        };
        if self.kind == SubqueryKind::Value {
            return joined;
        }
        let found = joined.relation.column(rows.variables.len()).test_true();
        LogicalRows { relation: joined.relation.project([rows.relation.columns(), vec![found]].concat()), ..joined }
    }
}

/// A test of whether all the conditions hold. Unlike `AND`, it computes each one only if those before it held.
fn in_turn(conditions: &[Expr]) -> Expr {
    let exits = conditions.iter().map(|condition| (!condition.clone(), Expr::boolean(false))).collect();
    Expr::Case(exits, Box::new(Expr::boolean(true)))
}
