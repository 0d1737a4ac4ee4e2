//! Computes a correlated relation for every outer value at once (Neumann and Kemper, "Unnesting Arbitrary Queries").
//!
//! The *domain* is the distinct values that the outer rows give to the free variables. Each correlated operator is
//! rebuilt with the domain's columns in front of its own, reading them in place of the variables and adding them to
//! whatever it groups or joins by.

use std::collections::HashMap;

use deltaflow_ir::{Aggregate, JoinType, Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::Expr;

use super::{Correlation, LiftedRows, for_each_key, or_empty};
use crate::algebra::equality::{identical, is_canonical};
use crate::algebra::rows::joined;
use crate::algebra::{LogicalRows, Variable, project};

struct CorrelationDomain<'a> {
    rows: LogicalRows,
    /// The correlated parts that have been rebuilt so far.
    rebuilt: HashMap<&'a Relation, Relation>,
}

impl Correlation<'_> {
    pub(super) fn over_domain(&self, outer: &LogicalRows, source: &LogicalRows) -> LiftedRows {
        let source = if self.variables.iter().all(|&variable| source.has(variable)) { source } else { outer };
        let variables: Vec<Variable> = self.variables.iter().copied().collect();
        let relation = source.relation.clone().select(variables.iter().filter_map(|&name| source.position(name)));
        let domain = LogicalRows { relation: relation.distinct(), variables };
        let pairs = domain.variables.iter().zip(domain.relation.columns());
        let condition = pairs.map(|(variable, column)| identical(variable.read(column.ty()), column)).collect();
        LiftedRows::after_keys(self.over(domain), self.variables.len(), condition)
    }

    /// Each of `rows` followed by the inner relation's rows for it. If the inner relation groups or joins, `rows` must
    /// be distinct.
    pub(super) fn over(&self, rows: LogicalRows) -> Relation {
        let mut domain = CorrelationDomain { rows, rebuilt: HashMap::new() };
        for part in &self.parts {
            domain.rebuilt.insert(part, domain.rebuild(part));
        }
        domain.prefixed(self.inner)
    }
}

impl CorrelationDomain<'_> {
    fn width(&self) -> usize {
        self.rows.variables.len()
    }

    /// The part with the domain's columns in front. A part that is not correlated is cross-joined with the domain.
    fn prefixed(&self, part: &Relation) -> Relation {
        let for_every_value = || joined(self.rows.relation.clone(), part.clone(), JoinType::Inner, Expr::and([]));
        self.rebuilt.get(part).cloned().unwrap_or_else(for_every_value)
    }

    /// Rewrites `expr` to read the domain's columns in place of its variables, and `moved(position)` in place of each
    /// position.
    fn restate(&self, expr: Expr, moved: impl Fn(usize) -> usize) -> Expr {
        let positional = |column| Variable::from_column(column).is_none();
        self.rows.place(expr.remap(|column| if positional(column) { moved(column) } else { column }))
    }

    /// Rebuilds a correlated operator over its prefixed inputs, which must have been rebuilt already.
    fn rebuild(&self, part: &Relation) -> Relation {
        let moved = |expr: Expr| self.restate(expr, |column| column + self.width());
        match part.operator() {
            Operator::Filter { input, predicate } => self.prefixed(input).filter(moved(predicate.clone())),
            Operator::Project { input, exprs } => {
                let columns = self.rows.relation.columns().into_iter().chain(exprs.iter().cloned().map(moved));
                project(self.prefixed(input), columns.collect())
            }
            Operator::Join { left, right, kind, on } => self.rebuild_join(left, right, *kind, on),
            Operator::Recursion { seed, edges, on, next, all } => self.rebuild_recursion([seed, edges], on, next, *all),
            Operator::Aggregate { input, keys, aggregates } if keys.is_empty() => {
                self.with_empty_groups(for_each_key(part, self.prefixed(input), self.width(), moved), aggregates)
            }
            operator @ (Operator::Union { .. } | Operator::Except { .. } | Operator::Intersect { .. }) => {
                operator.map_inputs(|input| self.prefixed(input)).into()
            }
            operator => for_each_key(part, self.prefixed(operator.inputs()[0]), self.width(), moved),
        }
    }

    /// Rebuilds a recursion. Its `UNION` merges equal values such as 10 and 10.0, which the domain must keep apart, so
    /// those of the domain pass through it as plain bytes.
    fn rebuild_recursion(&self, [seed, edges]: [&Relation; 2], on: &Expr, next: &[Expr], all: bool) -> Relation {
        let width = self.width();
        let own = seed.width();
        let is_keyed = self.rebuilt.contains_key(edges);
        let moved = |expr: &Expr| {
            self.restate(expr.clone(), |column| column + if is_keyed && column >= own { 2 * width } else { width })
        };
        let seed = self.prefixed(seed);
        let is_opaque = |column: usize| column < width && !all && !is_canonical(seed.types()[column]);
        let to_bytes =
            |column| if is_opaque(column) { seed.column(column).relabel(Type::Bytea) } else { seed.column(column) };
        let from_bytes = |expr: Expr| {
            expr.substitute(|at, ty| {
                if is_opaque(at) { Expr::Column(at, Type::Bytea).relabel(ty) } else { Expr::Column(at, ty) }
            })
        };
        let columns = seed.columns().into_iter().map(from_bytes).collect();
        let on = from_bytes(Expr::and(self.agree(width + own).filter(|_| is_keyed).chain([moved(on)])));
        let seed = project(seed.clone(), (0..width + own).map(to_bytes).collect());
        let next = seed.columns().into_iter().take(width).chain(next.iter().map(moved).map(from_bytes)).collect();
        let edges = self.rebuilt.get(edges).unwrap_or(edges).clone();
        project(Operator::Recursion { seed, edges, on, next, all }.into(), columns)
    }

    /// Rebuilds a join. If both sides need the domain, they are also joined on it, and its second copy is dropped.
    fn rebuild_join(&self, left: &Relation, right: &Relation, kind: JoinType, on: &Expr) -> Relation {
        let width = self.width();
        let left_width = left.width();
        let left = self.prefixed(left);
        if kind != JoinType::Full && !self.rebuilt.contains_key(right) {
            return left.join(right.clone(), kind, self.restate(on.clone(), |column| column + width));
        }
        let on = self.restate(on.clone(), |column| column + if column < left_width { width } else { 2 * width });
        let second = left.width();
        let joined = left.join(self.prefixed(right), kind, Expr::and(self.agree(second).chain([on])));
        if matches!(kind, JoinType::Semi | JoinType::Anti) {
            return joined;
        }
        let mut columns = joined.columns();
        let copies: Vec<Expr> = columns.drain(second..second + width).collect();
        if kind == JoinType::Full {
            for (column, copy) in columns.iter_mut().zip(copies) {
                *column = Expr::Coalesce(vec![column.clone(), copy]);
            }
        }
        joined.project(columns)
    }

    /// Adds the missing groups. An aggregation without `GROUP BY` has a row for every value of the domain, even one
    /// without input rows.
    fn with_empty_groups(&self, groups: Relation, aggregates: &[Aggregate]) -> Relation {
        let joined = self.rows.relation.clone().join(groups, JoinType::Left, Expr::and(self.agree(self.width())));
        let values = joined.columns().split_off(2 * self.width());
        let values = aggregates.iter().zip(values).map(|(aggregate, value)| or_empty(aggregate, value));
        joined.project(self.rows.relation.columns().into_iter().chain(values).collect())
    }

    /// The conditions under which the domain's columns at the front equal their copies from `second` on.
    fn agree(&self, second: usize) -> impl Iterator<Item = Expr> {
        let columns = self.rows.relation.columns().into_iter();
        columns.map(move |column| identical(column.clone(), column.remap(|position| position + second)))
    }
}
