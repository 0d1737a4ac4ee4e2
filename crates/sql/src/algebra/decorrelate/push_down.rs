//! Moves equalities with outer values down towards the tables, so that the operators above see only the matching rows.
//!
//! This is the opposite of [`lift`](super::lift). It suits a few outer values, such as the parameters of a live query.

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_scalar::{Comparison, Expr, Function};

use crate::algebra::Variable;

/// Returns an equivalent of `relation` in which each filter's equalities with a free variable are as low as they can be.
pub(super) fn push_down(relation: &Relation) -> Relation {
    relation.rewrite(|_, operator| {
        let Operator::Filter { input, predicate } = &operator else { return operator.into() };
        let (equalities, rest): (Vec<_>, Vec<_>) = predicate.clone().conjuncts().into_iter().partition(is_movable);
        if equalities.is_empty() {
            return operator.into();
        }
        let input = equalities.into_iter().fold(input.clone(), |input, equality| filtered(&input, equality));
        if rest.is_empty() { input } else { input.filter(Expr::and(rest)) }
    })
}

fn is_movable(term: &Expr) -> bool {
    let is_equality = matches!(term, Expr::Call(Function::Compare(Comparison::Eq), ..));
    is_equality && Variable::all_in(term).next().is_some() && !term.can_fail() && !term.mentions_now()
}

/// The rows of `relation` for which `term` is true, with the filter below as many operators as allow it.
fn filtered(relation: &Relation, term: Expr) -> Relation {
    let mut position = 0;
    let mut has_moved = false;
    let below = relation.operator().map_inputs(|input| {
        let source = |column| source_column(relation.operator(), position, column);
        let can_move = term.columns().into_iter().all(|column| source(column).is_some());
        let is_free_to_move = !has_moved || matches!(relation.operator(), Operator::Union { .. });
        let moved =
            (can_move && is_free_to_move).then(|| term.clone().remap(|column| source(column).unwrap_or(column)));
        position += 1;
        has_moved |= moved.is_some();
        moved.map_or_else(|| input.clone(), |term| filtered(input, term))
    });
    if has_moved { below.into() } else { relation.clone().filter(term) }
}

/// The column of the operator's `input` on which a filter has the same effect as on its output `column`, if there is one.
fn source_column(operator: &Operator, input: usize, column: usize) -> Option<usize> {
    let is_variable = Variable::from_column(column).is_some();
    match operator {
        Operator::Filter { .. } | Operator::Distinct { .. } | Operator::Union { .. } => Some(column),
        Operator::Join { kind, .. } if *kind == JoinType::Full || input == 1 && *kind != JoinType::Inner => None,
        Operator::Aggregate { keys, .. } if keys.is_empty() => None,
        Operator::Except { .. } | Operator::Intersect { .. } | Operator::Recursion { .. } => None,
        _ if is_variable => Some(column),
        Operator::Project { exprs, .. } => match exprs[column] {
            Expr::Column(source, _) => Some(source),
            _ => None,
        },
        Operator::Join { left, .. } if input == 0 => Some(column).filter(|&column| column < left.width()),
        Operator::Join { left, .. } => column.checked_sub(left.width()),
        Operator::Aggregate { keys, .. } => keys.get(column).copied(),
        Operator::Top { window, .. } | Operator::Number { window, .. } => {
            window.group.contains(&column).then_some(column)
        }
        Operator::Frames { framing, .. } => framing.group.contains(&column).then_some(column),
        Operator::Series { input, .. } => Some(column).filter(|&column| column < input.width()),
        Operator::Table(_) | Operator::View { .. } | Operator::Constant { .. } => None,
    }
}
