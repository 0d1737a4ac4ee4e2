//! `DISTINCT` and the set operations, with SQL's idea of equal.
//!
//! The operators below us compare representations, but to SQL `1.0 = 1.00` and `'1 day' = '24 hours'`. Where a column
//! has such a type we compare canonical copies of the rows, and hand on one of the originals.

use deltaflow_model::Type;
use deltaflow_plan::{JoinType, Operator, Ranking, Relation, Window};
use deltaflow_scalar::{Expr, Function};

use super::{position_or_push, project};

/// Whether values of this type are equal only if their representations are.
pub(crate) fn is_canonical(ty: Type) -> bool {
    let column = Expr::Column(0, ty);
    column.clone().canonical() == column
}

pub(crate) fn distinct(relation: Relation) -> Relation {
    if is_plain(&relation) {
        return relation.distinct();
    }
    let width = relation.width();
    let (input, window) = among_equals(relation);
    Relation::from(Operator::Top { input, window, offset: 0, limit: Some(1) }).select(0..width)
}

pub(crate) fn except(left: Relation, right: Relation, all: bool) -> Relation {
    if is_plain(&left) { Operator::Except { left, right, all }.into() } else { pair(left, right, all, JoinType::Anti) }
}

pub(crate) fn intersect(left: Relation, right: Relation, all: bool) -> Relation {
    if is_plain(&left) {
        Operator::Intersect { left, right, all }.into()
    } else {
        pair(left, right, all, JoinType::Semi)
    }
}

/// True if the two cannot be told apart: null is null, but `1.0` is not `1.00`.
pub(super) fn identical(left: Expr, right: Expr) -> Expr {
    Expr::Call(Function::Same, vec![left, right], Type::Bool)
}

/// Joins each row to its equal on the right. With `all`, the nth copy of a row is only equal to the nth.
fn pair(left: Relation, right: Relation, all: bool, kind: JoinType) -> Relation {
    let width = left.width();
    let numbered = |side: Relation| {
        let (input, window) = among_equals(side);
        let number = input.width();
        Relation::from(Operator::Number { input, window }).select((0..width).chain([number]))
    };
    let (left, right) = if all { (numbered(left), numbered(right)) } else { (distinct(left), right) };
    let shift = left.width();
    let on = std::iter::zip(left.columns(), right.columns())
        .map(|(this, that)| identical(this.canonical(), that.remap(|column| column + shift).canonical()));
    left.join(right, kind, Expr::and(on)).select(0..width)
}

/// The relation followed by canonical copies of its columns, and a window over each set of equal rows.
fn among_equals(relation: Relation) -> (Relation, Window) {
    let mut columns = relation.columns();
    let keys = relation.columns().into_iter().map(Expr::canonical);
    let group = keys.map(|key| position_or_push(&mut columns, key)).collect();
    (project(relation, columns), Window { group, order: Vec::new(), ranking: Ranking::RowNumber })
}

fn is_plain(relation: &Relation) -> bool {
    relation.types().iter().copied().all(is_canonical)
}
