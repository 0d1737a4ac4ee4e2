//! Simplifies the outer joins whose padded rows a later condition rejects.
//!
//! Lowering does so too, but cannot once that condition reads a carried error, or has moved above another join.

use std::collections::{HashMap, HashSet};

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::Expr;

use crate::exprs::{conjuncts, is_never_true};
use crate::lower::barriers;
use crate::lower::join::tighten;
use crate::lower::partners::source_of;
use crate::ties::{MAX_TERMS, terms};

/// Stands in a condition for any column that the relation at hand does not have.
const UNKNOWN_COLUMN: usize = 1 << 24;

/// Returns a relation with the same rows, whose joins pad no rows that are sure to be rejected.
pub(super) fn without_rejected_padding(relation: &Relation) -> Relation {
    let [barriers, for_now] = barriers::find(relation);
    PaddingSearch { barriers: &barriers - &for_now, done: HashMap::new() }.visit(relation, Vec::new())
}

/// The state of one pass over a query.
struct PaddingSearch {
    /// The parts that are rewritten once for all their readers, and so without regard to them.
    barriers: HashSet<Relation>,
    done: HashMap<(Relation, Vec<Expr>), Relation>,
}

impl PaddingSearch {
    /// Rewrites `relation` for a reader that needs only the rows that pass `filter`.
    fn visit(&mut self, relation: &Relation, filter: Vec<Expr>) -> Relation {
        let key = (relation.clone(), if self.barriers.contains(relation) { Vec::new() } else { filter });
        if !self.done.contains_key(&key) {
            let rewritten = self.visit_operator(relation, key.1.clone());
            self.done.insert(key.clone(), rewritten);
        }
        self.done[&key].clone()
    }

    fn visit_operator(&mut self, relation: &Relation, filter: Vec<Expr>) -> Relation {
        if let Some(tighter) = tighten(relation, &filter) {
            return self.visit_operator(&tighter, filter);
        }
        let operator = relation.operator();
        let below = match operator {
            Operator::Filter { predicate, .. } => [filter, conjuncts([predicate.clone()])].concat(),
            Operator::Project { exprs, .. } => restated(&filter, |column, _| Some(exprs[column].clone())),
            Operator::Union { .. } => filter,
            Operator::Join { left, right, kind, on } if *kind != JoinType::Full => {
                let split = left.width();
                let is_inner = *kind == JoinType::Left && filter.iter().any(|term| rejects_padding(term, split));
                let kind = if is_inner { JoinType::Inner } else { *kind };
                let own = conjuncts([on.clone()]);
                let both = [&filter[..], &own].concat();
                let [of_left, of_right] =
                    if matches!(kind, JoinType::Inner | JoinType::Semi) { [&both, &both] } else { [&filter, &own] };
                let of_left = restated(of_left, |column, ty| (column < split).then_some(Expr::Column(column, ty)));
                let of_right = restated(of_right, |column, ty| Some(Expr::Column(column.checked_sub(split)?, ty)));
                return self.visit(left, of_left).join(self.visit(right, of_right), kind, on.clone());
            }
            _ => restated(&filter, |column, ty| Some(Expr::Column(source_of(operator, column)?, ty))),
        };
        operator.map_inputs(|input| self.visit(input, below.clone())).into()
    }
}

/// Whether `term` reads only the columns from `split`, and is not true of nulls, like `coalesce(status, '') = 'active'`.
fn rejects_padding(term: &Expr, split: usize) -> bool {
    term.columns().iter().all(|column| (split..UNKNOWN_COLUMN).contains(column))
        && is_never_true(&term.clone().substitute(|_, ty| Expr::null(ty)).fold())
}

/// The terms of `filter` that still say something when each column is replaced by its `definition`, if it has one.
fn restated(filter: &[Expr], definition: impl Fn(usize, Type) -> Option<Expr>) -> Vec<Expr> {
    let known = |column, ty| if column == UNKNOWN_COLUMN { None } else { definition(column, ty) };
    filter
        .iter()
        .map(|term| term.clone().substitute(|column, ty| known(column, ty).unwrap_or(Expr::Column(UNKNOWN_COLUMN, ty))))
        .filter(|term| terms(term) <= MAX_TERMS && term.columns().range(..UNKNOWN_COLUMN).next().is_some())
        .collect()
}
