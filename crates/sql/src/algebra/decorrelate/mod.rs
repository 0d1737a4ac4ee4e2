//! Joins rows to a relation that may read their variables, leaving none of those free.
//!
//! Subqueries and `LATERAL` come through [`join`], which tries two things in turn:
//!
//! 1. [`lift`] moves the correlated conditions up, out of the inner relation and into the join. This is the join that a
//!    person would have written, and it keeps no extra state.
//! 2. [`domain`] computes the inner relation once for each distinct outer value. This always works.
//!
//! Two shapes are spared both: an [`as_of`] join, and a `LATERAL` that reads no table.
//!
//! Variables of queries further out stay free, and are removed in the same way when their turn comes.
//! See `journal/decorrelating-subqueries.md`.

mod as_of;
mod domain;
mod lift;
mod push_down;
mod recursion;

use std::collections::{BTreeSet, HashSet};

use deltaflow_ir::{Aggregate, AggregateFunction, Framing, JoinType, Operator, Relation, Window};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::Expr;

pub(crate) use self::recursion::recursion;
use super::rows::{expressions, may_find_several};
use super::{LogicalRows, Variable, exactly_one_row, project};

/// How a relation depends on the rows that it is to be joined to.
struct Correlation<'a> {
    inner: &'a Relation,
    variables: BTreeSet<Variable>,
    /// The parts of `inner` that read one of `variables`, or have an input that does. Each comes after its inputs.
    parts: Vec<&'a Relation>,
}

/// A correlated relation, restated as `SELECT outputs FROM relation WHERE condition`. Only the expressions are
/// correlated, so they can move into a join.
#[derive(Clone)]
struct LiftedRows {
    relation: Relation,
    condition: Vec<Expr>,
    outputs: Vec<Expr>,
}

/// Joins each row of `outer` to the rows that `inner` has for it. `on` reads the variables of both.
///
/// `source` has at least the outer values that `outer` has, and is what a domain is computed from. Subqueries with the
/// same source are computed independently, where otherwise each would depend on the joins of all before it.
pub(crate) fn join(
    outer: &LogicalRows,
    source: &LogicalRows,
    inner: &LogicalRows,
    kind: JoinType,
    on: Expr,
) -> LogicalRows {
    let always_matches = kind == JoinType::Left && on == Expr::boolean(true) && exactly_one_row(&inner.relation);
    let kind = if always_matches { JoinType::Inner } else { kind };
    let correlation = Correlation::new(outer, &inner.relation);
    // A lifted relation is computed for all values, so it could fail for a value that no outer row has.
    let may_lift = correlation.parts.is_empty() || !may_find_several(&inner.relation);
    // Try the special cases first: a `LATERAL` that reads no table, an as-of join, and an aggregate without keys.
    if kind == JoinType::Inner && correlation.is_row_by_row() {
        let variables = [&outer.variables[..], &inner.variables].concat();
        return LogicalRows { relation: correlation.over(outer.clone()), variables }.filter(on);
    }
    if (kind == JoinType::Inner || kind == JoinType::Left && on == Expr::boolean(true))
        && may_lift
        && let Some(rows) = correlation.join_as_of(outer, &inner.variables, kind)
    {
        return rows.filter(on);
    }
    if kind == JoinType::Inner
        && may_lift
        && let Some(total) = correlation.lift_total()
    {
        return total.join_to(outer, &inner.variables, JoinType::Left).filter(on);
    }
    // In the general case, lift the conditions if that is possible, and otherwise compute over the domain.
    let lifted = if may_lift { correlation.lift() } else { None };
    let mut lifted = lifted.unwrap_or_else(|| correlation.over_domain(outer, source));
    lifted.condition.push(lifted.read(inner.place(on)));
    if kind == JoinType::Left {
        lifted = lifted.null_unless_matched();
    }
    lifted.join_to(outer, &inner.variables, kind)
}

/// Each row of `outer`, followed by the row that `inner` has for it, or by nulls. If there may be several such rows,
/// `count` names one more column, which holds their number.
///
/// `inner` is computed only for the values that the `asking` rows have, so that no other value can make it fail.
pub(crate) fn join_on_demand(
    outer: &LogicalRows,
    asking: &LogicalRows,
    inner: &LogicalRows,
    count: Option<Variable>,
) -> LogicalRows {
    let correlation = Correlation::new(outer, &inner.relation);
    let mut lifted = correlation.over_domain(outer, asking);
    if count.is_some() {
        let keys = correlation.variables.len();
        let value = lifted.outputs.remove(0);
        let any = if value.ty() == Type::Bool { AggregateFunction::BoolOr } else { AggregateFunction::Min };
        let calls = vec![Aggregate::new(any, value), Aggregate::count_rows()];
        lifted = LiftedRows::after_keys(lifted.relation.aggregate((0..keys).collect(), calls), keys, lifted.condition);
    }
    lifted.join_to(outer, &inner.variables.iter().copied().chain(count).collect::<Vec<_>>(), JoinType::Left)
}

/// Each of the distinct rows of `values`, followed by each row that `inner` has for it. Nothing that depends on those
/// values is computed for any others.
pub(crate) fn for_each_value(values: LogicalRows, inner: &Relation) -> Relation {
    Correlation::new(&values, &push_down::push_down(inner)).over(values)
}

impl<'a> Correlation<'a> {
    fn new(outer: &LogicalRows, inner: &'a Relation) -> Self {
        let mut variables = BTreeSet::new();
        let mut parts = Vec::new();
        let mut correlated = HashSet::new();
        for part in inner.parts() {
            let free = expressions(part).into_iter().flat_map(Variable::all_in);
            let read: Vec<Variable> = free.filter(|&variable| outer.has(variable)).collect();
            if !read.is_empty() || part.operator().inputs().into_iter().any(|input| correlated.contains(input)) {
                correlated.insert(part);
                parts.push(part);
            }
            variables.extend(read);
        }
        Self { inner, variables, parts }
    }

    /// Whether the inner relation computes its rows from the outer row alone, without reading a table.
    fn is_row_by_row(&self) -> bool {
        let is_simple = |part: &Relation| match part.operator() {
            Operator::Filter { .. } | Operator::Project { .. } | Operator::Series { .. } => true,
            _ => *part == LogicalRows::unit().relation,
        };
        !self.parts.is_empty() && self.inner.parts().into_iter().all(is_simple)
    }

    /// Whether `expr` reads a variable of the outer rows.
    fn touches(&self, expr: &Expr) -> bool {
        expr.any(&|part| Variable::of(part).is_some_and(|variable| self.variables.contains(&variable)))
    }
}

impl LiftedRows {
    /// A lifted relation whose outputs are all but the first `keys` columns of `relation`.
    fn after_keys(relation: Relation, keys: usize, condition: Vec<Expr>) -> Self {
        Self { outputs: relation.columns().split_off(keys), relation, condition }
    }

    /// Restates an expression over the outputs as one over the relation.
    fn read(&self, expr: Expr) -> Expr {
        expr.substitute(|column, ty| self.outputs.get(column).cloned().unwrap_or(Expr::Column(column, ty)))
    }

    /// Makes every output null for an outer row without a match. A left join does that for columns, but not for an
    /// output such as `coalesce(x, 0)`.
    fn null_unless_matched(self) -> Self {
        let follows = |output: &Expr| matches!(output, Expr::Column(..)) && Variable::of(output).is_none();
        if self.outputs.iter().all(follows) {
            return self;
        }
        let relation = self.relation.extend([Expr::boolean(true)]);
        let matched = relation.column(relation.width() - 1);
        let guard = |output: Expr| {
            let null = Box::new(Expr::null(output.ty()));
            if follows(&output) { output } else { Expr::Case(vec![(matched.clone(), output)], null) }
        };
        Self { outputs: self.outputs.into_iter().map(guard).collect(), relation, condition: self.condition }
    }

    fn join_to(self, outer: &LogicalRows, names: &[Variable], kind: JoinType) -> LogicalRows {
        let place = |expr: Expr| outer.place(shifted(expr, outer.variables.len()));
        let on = self.condition.into_iter().filter(|term| *term != Expr::boolean(true)).map(place);
        let joined = outer.relation.clone().join(self.relation, kind, Expr::and(on));
        if matches!(kind, JoinType::Semi | JoinType::Anti) {
            return LogicalRows { relation: joined, variables: outer.variables.clone() };
        }
        let columns = outer.relation.columns().into_iter().chain(self.outputs.into_iter().map(place));
        LogicalRows { relation: project(joined, columns.collect()), variables: [&outer.variables, names].concat() }
    }
}

/// Applies the grouping operator of `part` separately for each value of the first `keys` columns of `input`, which
/// precede the operator's own input columns. The result begins with those columns too. `moved` rewrites the operator's
/// expressions.
fn for_each_key(part: &Relation, input: Relation, keys: usize, moved: impl Fn(Expr) -> Expr) -> Relation {
    let keyed = |columns: &[usize]| (0..keys).chain(columns.iter().map(|column| column + keys)).collect();
    let within_keys = |window: &Window| Window {
        group: keyed(&window.group),
        order: window.order.iter().map(|key| SortKey { column: key.column + keys, ..*key }).collect(),
        ranking: window.ranking,
    };
    let move_aggregate = |aggregate: &Aggregate| Aggregate {
        argument: moved(aggregate.argument.clone()),
        filter: aggregate.filter.clone().map(&moved),
        ..*aggregate
    };
    match part.operator() {
        Operator::Aggregate { keys: own, aggregates, .. } => {
            input.aggregate(keyed(own), aggregates.iter().map(move_aggregate).collect())
        }
        Operator::Distinct { .. } => input.distinct(),
        Operator::Top { window, offset, limit, .. } => {
            Operator::Top { input, window: within_keys(window), offset: *offset, limit: *limit }.into()
        }
        Operator::Number { window, .. } => Operator::Number { input, window: within_keys(window) }.into(),
        Operator::Frames { framing, .. } => {
            input.framed(Framing { group: keyed(&framing.group), ..framing.remap(|column| column + keys) })
        }
        Operator::Series { count, .. } => Operator::Series { input, count: count + keys }.into(),
        _ => unreachable!("only grouping operators are run for each key"),
    }
}

/// Replaces the null that a left join gives for a missing group with the aggregate's value over no rows.
fn or_empty(aggregate: &Aggregate, value: Expr) -> Expr {
    if aggregate.function == AggregateFunction::Count { Expr::Coalesce(vec![value, Expr::bigint(0)]) } else { value }
}

/// Adds `by` to each column position in `expr`, and leaves variables unchanged.
fn shifted(expr: Expr, by: usize) -> Expr {
    expr.remap(|column| if Variable::from_column(column).is_some() { column } else { column + by })
}
