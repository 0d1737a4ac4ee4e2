//! `DISTINCT` and the set operations, with SQL's notion of equality.
//!
//! The dataflow operators compare stored bytes, but in SQL `1.0 = 1.00` and `'1 day' = '24 hours'`. If a column has
//! such a type, canonical copies of the rows are compared, and one of the original rows is output.

use deltaflow_ir::{JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::Type;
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
    set_operation(left, right, |left, right| Operator::Except { left, right, all })
}

pub(crate) fn intersect(left: Relation, right: Relation, all: bool) -> Relation {
    set_operation(left, right, |left, right| Operator::Intersect { left, right, all })
}

/// A test of whether two values have the same stored form: null equals null, but `1.0` does not equal `1.00`.
pub(super) fn identical(left: Expr, right: Expr) -> Expr {
    Expr::Call(Function::Same, vec![left, right], Type::Bool)
}

/// Applies `operator` to the canonical rows, and then replaces each result with one of the equal rows of `left`.
fn set_operation(left: Relation, right: Relation, operator: impl Fn(Relation, Relation) -> Operator) -> Relation {
    if is_plain(&left) {
        return operator(left, right).into();
    }
    let width = left.width();
    let keys = left.columns().into_iter().map(Expr::canonical).collect::<Vec<_>>();
    let counted = Relation::from(operator(project(left.clone(), keys.clone()), project(right, keys.clone())));
    let on =
        std::iter::zip(keys, counted.columns()).map(|(key, counted)| identical(key, counted.remap(|at| at + width)));
    distinct(left).join(counted, JoinType::Inner, Expr::and(on)).select(0..width)
}

/// The relation followed by canonical copies of its columns, and a window over each set of equal rows.
fn among_equals(relation: Relation) -> (Relation, Window) {
    let mut columns = relation.columns();
    let keys = relation.columns().into_iter().map(Expr::canonical);
    let group = keys.map(|key| position_or_push(&mut columns, key)).collect();
    (project(relation, columns), Window { group, order: Vec::new(), ranking: Ranking::RowNumber })
}

/// Whether every column of the relation has a type for which [`is_canonical`] holds.
pub(crate) fn is_plain(relation: &Relation) -> bool {
    relation.types().iter().copied().all(is_canonical)
}
