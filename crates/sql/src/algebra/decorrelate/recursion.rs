//! Rewrites the recursive term of a recursive `UNION` as a join with a relation that is not recursive.
//!
//! The term is bound as if the rows found so far were one outer row. Lifting that correlation yields the three parts
//! that the operator needs: the edges, the condition on which a row matches an edge, and the next row.

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Code, Error, Result};
use deltaflow_scalar::Expr;

use super::{Correlation, LiftedRows, shifted};
use crate::algebra::LogicalRows;

/// Builds the recursion from `seed`. `step` reads the variables of `seed` as the columns of any one row found so far.
pub(crate) fn recursion(seed: &LogicalRows, step: &Relation, all: bool) -> Result<Relation> {
    let correlation = Correlation::new(seed, step);
    let goes_row_by_row = |part: &&Relation| match part.operator() {
        Operator::Join { left, right, .. } => {
            !(correlation.parts.contains(&left) && correlation.parts.contains(&right))
        }
        operator => matches!(operator, Operator::Filter { .. } | Operator::Project { .. }),
    };
    let lifted = correlation.parts.iter().all(goes_row_by_row).then(|| correlation.lift()).flatten();
    let Some(LiftedRows { relation: edges, condition, outputs }) = lifted else {
        return Err(refusal(
            "Its recursive half does more with the rows so far than to filter them and join them, once.",
        )
        .with_hint("Use inner joins there. Group, rank or subtract in the query that reads the result."));
    };
    if condition.iter().chain(&outputs).any(Expr::mentions_now) {
        return Err(refusal("Its recursive half uses now() with the rows so far.")
            .with_hint("Compare now() with the tables that it joins, or in the query that reads the result."));
    }
    let place = |expr: Expr| seed.place(shifted(expr, seed.variables.len()));
    let on = place(Expr::and(condition));
    let next = outputs.into_iter().map(place).collect();
    Ok(Operator::Recursion { seed: seed.relation.clone(), edges, on, next, all }.into())
}

fn refusal(why: &str) -> Error {
    Error::new(Code::NotMaintainable, "this form of WITH RECURSIVE is not supported").with_detail(why)
}
