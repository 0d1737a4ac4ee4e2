//! Lets a band join compare a value that can fail with its own group's mean, as in `kg::float8 > avg(kg::float8) OVER w`.
//!
//! A band join computes its points for all rows, so it takes none that can fail, and each new mean would meet its whole
//! group. But here the aggregate computes the same value for the same rows, and reports any error. So the comparison
//! may take a failure for a null. The groups must be joined on their own keys, so that a row meets the aggregate that read it.

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_scalar::{Comparison, Expr, Function};

use super::sides::{
    JoinedSides, down_to_source, fails_only_by_overflow, inline_small, is_integer, without_projections,
};

/// Rewrites the filter of `input` by `predicate`.
pub(super) fn forgive_compared_value(input: &Relation, predicate: &Expr) -> Option<Relation> {
    let above = down_to_source(input).flat_map(|part| part.operator().exprs());
    if !above.chain([predicate]).any(Expr::can_fail) {
        return None;
    }
    let join = JoinedSides::of_any(input).filter(|join| matches!(join.kind, JoinType::Inner | JoinType::Left))?;
    let Operator::Aggregate { input: grouped, keys, aggregates } = join.right.operator() else { return None };
    let (rows, columns) = without_projections(grouped).filter(|(rows, _)| *rows == join.left)?;
    let is_joined = |(at, &key): (usize, &usize)| {
        join.keys().iter().any(|joined| joined.left == columns[key] && joined.right == join.right.column(at))
    };
    keys.iter().enumerate().all(is_joined).then_some(())?;

    let original = inline_small([predicate], &join.columns)?.remove(0).conjuncts();
    let mut terms = original.clone();
    for (call, result) in aggregates.iter().zip(rows.width() + keys.len()..) {
        let value = inline_small([&call.filtered_argument()], &columns)?.remove(0);
        let is_threshold = |term: &&mut Expr| {
            use Comparison::{Ge, Gt, Le, Lt};
            let is_order = matches!(term, Expr::Call(Function::Compare(Lt | Le | Gt | Ge), ..));
            is_order && term.propagates_null(&|column| column == result)
        };
        for term in terms.iter_mut().filter(is_threshold).filter(|_| !fails_only_by_overflow(&value)) {
            let mut forgiving = term.clone();
            forgiving.rewrite(&mut |part| _ = (*part == value).then(|| *part = value.clone().or_null()));
            // The band join would compute an integer that can overflow for rows that another term rejects.
            if !forgiving.children().any(|operand| is_integer(operand.ty()) && operand.can_fail()) {
                *term = forgiving;
            }
        }
    }
    let pairs = || join.left.clone().join(join.right.clone(), join.kind, Expr::and(join.terms.clone()));
    (terms != original).then(|| pairs().filter(Expr::and(terms)).project(join.columns.clone()))
}
