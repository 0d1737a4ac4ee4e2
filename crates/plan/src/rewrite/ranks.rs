//! Sees a top-k in a filter on an expression of a rank, such as `row_number() OVER w - 1 = 0` or a flag for the first row.
//!
//! A comparison of a constant with a value that only rises, or only falls, with the rank has one result from some rank
//! on. If the filter cannot be true with those results, it rejects every later rank, whatever the other columns hold.
//! The filter itself stays, so the top-k need only keep every row that can pass. A rank is never null, and the later
//! rows do not affect the ranks of the earlier ones. An expression that would fail only for the later rows is not computed.

use std::cmp::Ordering;

use deltaflow_ir::{Fold, JoinType, Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function};

use super::sides::is_integer;
use crate::exprs::is_never_true;
use crate::prepare::cap;
use crate::ties::{MAX_TERMS, terms};

/// The last rank that is searched for. It fits an `integer`, and a larger top-k would save nothing.
const MAX_RANK: u64 = 1 << 24;
/// The number that is given to a column about which nothing is known. It is beyond the columns of any relation.
const UNKNOWN_COLUMN: usize = 1 << 24;

/// Limits the input of a ranking in `relation` to the ranks for which `term` can be true. The term numbers the
/// relation's columns from `first`.
pub(crate) fn cap_behind_expression(relation: &Relation, first: usize, term: &Expr) -> Option<Relation> {
    let own = |column: usize| column.checked_sub(first).filter(|&own| own < relation.width());
    (terms(term) <= MAX_TERMS && term.columns().into_iter().any(|column| own(column).is_some())).then_some(())?;
    let term = &term.clone().remap(|column| own(column).unwrap_or(UNKNOWN_COLUMN));
    Some(match relation.operator() {
        Operator::Number { input, window } => {
            let last = last_rank(term, input.width())?;
            let is_capped = matches!(input.operator(),
                Operator::Top { window: kept, offset: 0, limit: Some(limit), .. } if kept == window && *limit <= last);
            cap(relation, input.width(), last).filter(|_| !is_capped)?
        }
        Operator::Frames { input, framing } => {
            let calls = (input.width()..).zip(&framing.calls);
            let mut ranks = calls.filter(|(_, call)| matches!(call.fold, Fold::Place | Fold::DensePlace));
            ranks.find_map(|(column, _)| cap(relation, column, last_rank(term, column)?))?
        }
        Operator::Filter { input, predicate } => cap_behind_expression(input, 0, term)?.filter(predicate.clone()),
        Operator::Project { input, exprs } => {
            let inlined =
                term.clone().substitute(|at, ty| exprs.get(at).cloned().unwrap_or(Expr::Column(UNKNOWN_COLUMN, ty)));
            cap_behind_expression(input, 0, &inlined)?.project(exprs.clone())
        }
        Operator::Join { left, right, kind, on } if *kind != JoinType::Full => {
            match cap_behind_expression(left, 0, term) {
                Some(left) => left.join(right.clone(), *kind, on.clone()),
                None if *kind == JoinType::Inner => {
                    let right = cap_behind_expression(right, left.width(), term)?;
                    left.clone().join(right, *kind, on.clone())
                }
                None => return None,
            }
        }
        _ => return None,
    })
}

/// A rank after which `term` is never true, given the `column` of the rank.
fn last_rank(term: &Expr, column: usize) -> Option<u64> {
    let mut last = None;
    let mut at_last = term.clone();
    at_last.rewrite(&mut |part| {
        if let Some((from, result)) = settled(part, column) {
            last = last.max(Some(from - 1));
            *part = Expr::boolean(result);
        }
    });
    last.filter(|_| at_last.fold().conjuncts().iter().any(is_never_true))
}

/// If `test` has one result from some rank on, returns that rank and the result.
fn settled(test: &Expr, column: usize) -> Option<(u64, bool)> {
    let (how, operands) = match test {
        Expr::Call(Function::Compare(how), operands, _) => (*how, operands),
        Expr::Call(Function::In | Function::Same, operands, _) => (Comparison::Eq, operands),
        _ => return None,
    };
    let (value, how, limits) = match &operands[..] {
        [Expr::Literal(..), value] => (value, how.flipped(), &operands[..1]),
        _ => (&operands[0], how, &operands[1..]),
    };
    let (beyond, order) = match rises(value, column)? {
        true => ([Comparison::Gt, Comparison::Ge], Ordering::Greater),
        false => ([Comparison::Lt, Comparison::Le], Ordering::Less),
    };
    let beyond = beyond[usize::from(how.holds(order) == how.holds(Ordering::Equal))];
    let is_settled = |rank: u64| {
        let value = value.clone().substitute(|_, _| Expr::bigint(rank as i64)).fold();
        limits.iter().all(|limit| value.clone().compare(beyond, limit.clone()).fold() == Expr::boolean(true))
    };

    // Double the rank until it is far enough, and then take back each bit that is not needed.
    let mut rank = (0..=MAX_RANK.ilog2()).map(|bit| 1 << bit).find(|&rank| is_settled(rank))?;
    for step in (0..rank.ilog2()).rev().map(|bit| 1 << bit) {
        rank -= if is_settled(rank - step) { step } else { 0 };
    }
    Some((rank, how.holds(order)))
}

/// Whether `value` never falls as the rank in `column` rises, or else never rises. `None` if neither is known.
fn rises(value: &Expr, column: usize) -> Option<bool> {
    let is_number = |ty| is_integer(ty) || matches!(ty, Type::Numeric(_) | Type::Float8);
    let Expr::Call(function, operands, ty) = value else {
        return matches!(value, Expr::Column(at, _) if *at == column).then_some(true);
    };
    let is_positive = |constant: &Expr| {
        Some(Expr::call(">", vec![constant.clone(), Expr::bigint(0)]).ok()?.fold() == Expr::boolean(true))
    };
    match (function, &operands[..]) {
        _ if !is_number(*ty) => None,
        (Function::Cast | Function::Canonical, [inner]) => rises(inner, column),
        // Arithmetic on floats can give NaN, which is greater than any number.
        _ if *ty == Type::Float8 => None,
        (Function::Add | Function::Subtract, [inner, Expr::Literal(..)])
        | (Function::Add, [Expr::Literal(..), inner]) => rises(inner, column),
        (Function::Subtract, [Expr::Literal(..), inner]) | (Function::Negate, [inner]) => Some(!rises(inner, column)?),
        (Function::Multiply | Function::Divide, [inner, factor @ Expr::Literal(..)])
        | (Function::Multiply, [factor @ Expr::Literal(..), inner]) => {
            Some(rises(inner, column)? == is_positive(factor)?)
        }
        _ => None,
    }
}
