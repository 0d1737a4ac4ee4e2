//! Rewrites a bound query into the form that the rest of the planner expects.
//!
//! Afterwards constants are folded, comparisons are solved for `now()`, an inner join's condition is a filter above
//! it, a costly select list is computed after its `LIMIT`, and a window whose ranks are only wanted up
//! to some bound reads a [`Operator::Top`].

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::{CommitTime, Value};
use deltaflow_scalar::{Comparison, Expr, Function};

use crate::clock::{instant, solve_for_now};
use crate::exprs::{as_column, conjuncts};
use crate::infinities;
use crate::rewrite::{cap_behind_expression, cap_frames};
use crate::shortcuts::{aggregate_before_clock, limit_early};
use crate::ties::postpone_columns;

/// Puts `relation` in normal form. If `now` is given, it replaces every `now()`.
pub(crate) fn prepare(relation: &Relation, now: Option<CommitTime>) -> Relation {
    normal_form(&infinities::for_query(relation), now)
}

/// Like [`prepare`], for the query of a materialized view, whose plan must also be given its [`infinities::watches`].
pub(crate) fn prepare_view(relation: &Relation, now: Option<CommitTime>) -> Relation {
    normal_form(&infinities::for_view(relation), now)
}

fn normal_form(relation: &Relation, now: Option<CommitTime>) -> Relation {
    let may_rank = |part: &&Relation| matches!(part.operator(), Operator::Number { .. } | Operator::Frames { .. });
    let has_ranks = relation.parts().iter().any(may_rank);
    let capped = |rows: Relation, first, terms: &[Expr]| if has_ranks { cap_all(rows, first, terms) } else { rows };
    let filter = |input: Relation, predicate: Expr| {
        let terms = conjuncts([predicate]);
        if terms.is_empty() { input } else { capped(input, 0, &terms).filter(Expr::and(terms)) }
    };
    postpone_columns(relation).rewrite(|_, mut operator| {
        for expr in operator.exprs_mut() {
            *expr = solve_for_now(stop_clock(expr.clone(), now).fold());
        }
        match operator {
            Operator::Filter { input, predicate } => filter(input, predicate),
            Operator::Join { left, right, kind: JoinType::Inner, on } => {
                filter(left.join(right, JoinType::Inner, Expr::boolean(true)), on)
            }
            Operator::Join { left, right, kind, on } if kind != JoinType::Full => {
                let terms = conjuncts([on]);
                let right = capped(right, left.width(), &terms);
                left.join(right, kind, Expr::and(terms))
            }
            Operator::Top { input, window, offset, limit: Some(limit) } => {
                let input = limit_early(input, &window, offset.saturating_add(limit));
                Operator::Top { input, window, offset, limit: Some(limit) }.into()
            }
            Operator::Aggregate { input, keys, aggregates } => aggregate_before_clock(input, keys, aggregates),
            other => other.into(),
        }
    })
}

fn stop_clock(mut expr: Expr, now: Option<CommitTime>) -> Expr {
    if let Some(now) = now {
        expr.replace_now(&instant(now.as_event_time().0));
    }
    expr
}

/// If `term` bounds a column from above by a literal, returns the column and the greatest value that passes.
pub(crate) fn upper_bound(term: &Expr) -> Option<(usize, u64)> {
    let Expr::Call(function, operands, _) = term else { return None };
    let word = |expr: &Expr| if let Expr::Literal(Value::Word(word), _) = expr { Some(*word) } else { None };
    let greatest = operands[1..].iter().map(word).collect::<Option<Vec<_>>>()?.into_iter().max()?;
    let max = match function {
        Function::Compare(Comparison::Le | Comparison::Eq) | Function::In => greatest,
        Function::Compare(Comparison::Lt) => greatest.saturating_sub(1),
        _ => return None,
    };
    Some((as_column(&operands[0])?, u64::try_from(max).unwrap_or(0)))
}

/// Applies [`cap`] for each upper bound among `terms`, in which the relation's columns are numbered from `first`.
fn cap_all(relation: Relation, first: usize, terms: &[Expr]) -> Relation {
    let own = first..first + relation.width();
    let bounds = terms.iter().filter_map(upper_bound).filter(|(column, _)| own.contains(column));
    let capped = bounds.fold(relation, |rows, (column, max)| cap(&rows, column - first, max).unwrap_or(rows));
    terms.iter().fold(capped, |rows, term| cap_behind_expression(&rows, first, term).unwrap_or(rows))
}

/// If `column` is a rank that a `Number` or a `Frames` computes, limits that operator's input to the first `max` ranks.
///
/// This turns `WHERE rank <= 3` into a top-3 below the `Number`, which then ranks three rows of each group and not all.
pub(crate) fn cap(relation: &Relation, column: usize, max: u64) -> Option<Relation> {
    Some(match relation.operator() {
        Operator::Number { input, window } if column == input.width() => {
            let top = Operator::Top { input: input.clone(), window: window.clone(), offset: 0, limit: Some(max) };
            Operator::Number { input: top.into(), window: window.clone() }.into()
        }
        Operator::Frames { input, framing } => cap_frames(input, framing, column, max)?,
        Operator::Filter { input, predicate } => cap(input, column, max)?.filter(predicate.clone()),
        Operator::Project { input, exprs } => cap(input, as_column(&exprs[column])?, max)?.project(exprs.clone()),
        Operator::Join { left, right, kind, on } if column < left.width() && *kind != JoinType::Full => {
            cap(left, column, max)?.join(right.clone(), *kind, on.clone())
        }
        Operator::Join { left, right, kind: JoinType::Inner, on } => {
            left.clone().join(cap(right, column - left.width(), max)?, JoinType::Inner, on.clone())
        }
        _ => return None,
    })
}
