//! Rewrites a query so that a row on which an expression fails is left out at that step, and breaks nothing.
//!
//! Each such expression gets a [`Skip`] before it, and otherwise stays as it is, so the planner sees the same joins and windows.
//!
//! Invariant: an expression whose value is never read skips no row. See `journal/skipping-rows-that-fail.md`.

use std::collections::BTreeSet;

use deltaflow_ir::{JoinType, Operator, Relation, Skip};
use deltaflow_plan::may_really_fail;
use deltaflow_scalar::{Expr, Function};
use itertools::Itertools;

use crate::system::read_columns::wanted_columns;

/// The rows of `relation`, without those that would cause an error, or that come of such rows.
pub fn skipping_errors(relation: &Relation) -> Relation {
    let wanted = wanted_columns(relation);
    relation.rewrite(|part, operator| {
        let is_wanted = |column: usize| wanted.contains(&(part, Some(column)));
        match operator {
            Operator::Project { input, exprs } => {
                let read = exprs.iter().enumerate().filter(|&(column, _)| is_wanted(column));
                skip(input, read.map(|(_, expr)| expr.clone())).project(exprs)
            }
            Operator::Aggregate { input, keys, aggregates } => {
                let read = aggregates.iter().zip(keys.len()..).filter(|&(_, column)| is_wanted(column));
                skip(input, read.map(|(call, _)| call.filtered_argument())).aggregate(keys, aggregates)
            }
            Operator::Filter { input, predicate } if predicate.can_fail() => filter(input, predicate),
            Operator::Join { left, right, kind: JoinType::Inner, on } if on.can_fail() => {
                filter(left.join(right, JoinType::Inner, Expr::boolean(true)), on)
            }
            Operator::Join { left, right, kind, on } if on.can_fail() => partial_join([left, right], kind, on),
            other => other.into(),
        }
    })
}

/// The `rows` on which none of the `exprs` fails.
fn skip(rows: Relation, exprs: impl IntoIterator<Item = Expr>) -> Relation {
    let fallible = exprs.into_iter().flat_map(fallible_parts).unique().collect_vec();
    if fallible.is_empty() { rows } else { rows.filter(Skip::condition(fallible)) }
}

/// The largest parts of `expr` that can fail and do not mention `now()`, which the planner must be able to see.
fn fallible_parts(expr: Expr) -> Vec<Expr> {
    match expr.mentions_now() {
        _ if !expr.can_fail() => Vec::new(),
        true => expr.children().cloned().flat_map(fallible_parts).collect(),
        false => vec![expr],
    }
}

/// The terms of a condition, by when they can be tested.
#[derive(Default)]
struct Terms {
    /// Those that cannot fail.
    safe: Vec<Expr>,
    /// Those by which a join or the clock finds rows, and which are safe once none of the `operands` fails.
    finding: Vec<Expr>,
    operands: Vec<Expr>,
    /// The others, which are tested last.
    fallible: Vec<Expr>,
}

impl Terms {
    /// Sorts the terms of `condition`. `is_of_pair` says whether an expression reads both sides of a join.
    fn of(condition: Expr, is_of_pair: impl Fn(&Expr) -> bool) -> Self {
        let mut terms = Self::default();
        for term in condition.conjuncts() {
            let compares = matches!(term, Expr::Call(Function::Compare(_) | Function::Same, ..));
            if !term.can_fail() {
                terms.safe.push(term);
            } else if term.mentions_now() {
                terms.operands.extend(fallible_parts(term.clone()));
                terms.finding.push(term);
            } else if is_of_pair(&term) && (!may_really_fail(&term) || compares && !term.children().any(&is_of_pair)) {
                // A band such as `abs(a.t - b.t) < 30` could be tested for overflow only by making every pair.
                terms.operands.extend(term.children().filter(|it| it.can_fail() && !is_of_pair(it)).cloned());
                terms.finding.push(term);
            } else {
                terms.fallible.push(term);
            }
        }
        terms
    }
}

fn filter(input: Relation, predicate: Expr) -> Relation {
    let Terms { safe, finding, operands, fallible } = Terms::of(predicate, |expr| is_of_pair(&input, &expr.columns()));
    let filtered =
        |rows: Relation, terms: Vec<Expr>| if terms.is_empty() { rows } else { rows.filter(Expr::and(terms)) };
    let rows = operands.into_iter().fold(input, |rows, operand| skip_before_joins(rows, operand, safe.clone()));
    let rows = filtered(rows, [safe, finding].concat());
    filtered(skip(rows, [Expr::and(fallible.clone())]), fallible)
}

/// A join in which a row may lack a match. A row whose key fails is left out, and any other failure costs only that pair.
fn partial_join([mut left, mut right]: [Relation; 2], kind: JoinType, on: Expr) -> Relation {
    let split = left.width();
    let is_left = |expr: &Expr| expr.columns().iter().all(|&column| column < split);
    let is_right = |expr: &Expr| expr.columns().iter().all(|&column| column >= split);
    let Terms { safe, finding, operands, fallible } = Terms::of(on, |expr| !is_left(expr) && !is_right(expr));
    for operand in operands {
        // A row that the other terms deny any match needs no key.
        let if_tested = |is_own: &dyn Fn(&Expr) -> bool| {
            let own = safe.iter().filter(|term| is_own(term) && !term.mentions_now()).cloned();
            let is_tested = Expr::and(own.chain([Expr::boolean(true)]));
            Expr::Case(vec![(is_tested, operand.clone())], Box::new(Expr::null(operand.ty())))
        };
        if is_left(&operand) {
            left = skip(left, [if_tested(&is_left)]);
        } else if is_right(&operand) {
            right = skip(right, [if_tested(&is_right).remap(|column| column - split)]);
        }
    }
    let of_pairs = (!fallible.is_empty()).then(|| Skip::condition([Expr::and(fallible.clone())]));
    let fallible = fallible.into_iter().map(Expr::or_null);
    left.join(right, kind, Expr::and(safe.into_iter().chain(finding).chain(of_pairs).chain(fallible)))
}

/// Leaves out the `rows` on which `operand` fails, before any join that does not provide its columns. The rows are going to be
/// filtered by the `safe` terms, so those that fail one of these are not counted.
fn skip_before_joins(rows: Relation, operand: Expr, mut safe: Vec<Expr>) -> Relation {
    let columns = operand.columns();
    match rows.operator() {
        Operator::Join { left, right, kind, on } if *kind != JoinType::Full => {
            let split = left.width();
            if columns.iter().all(|&column| column < split) {
                safe.retain(|term| term.columns().iter().all(|&column| column < split));
                return skip_before_joins(left.clone(), operand, safe).join(right.clone(), *kind, on.clone());
            } else if *kind == JoinType::Inner && columns.iter().all(|&column| column >= split) {
                safe.retain(|term| term.columns().iter().all(|&column| column >= split));
                let own = |expr: Expr| expr.remap(|column| column - split);
                let right = skip_before_joins(right.clone(), own(operand), safe.into_iter().map(own).collect());
                return left.clone().join(right, *kind, on.clone());
            }
        }
        _ => {}
    }
    safe.retain(|term| !term.mentions_now());
    skip(if safe.is_empty() { rows } else { rows.filter(Expr::and(safe)) }, [operand])
}

/// Whether these `columns` of `rows` come from both sides of one of its joins.
fn is_of_pair(rows: &Relation, columns: &BTreeSet<usize>) -> bool {
    match rows.operator() {
        Operator::Filter { input, .. } => is_of_pair(input, columns),
        Operator::Project { input, exprs } => {
            is_of_pair(input, &columns.iter().flat_map(|&column| exprs[column].columns()).collect())
        }
        Operator::Join { left, right, .. } => {
            let of_right = BTreeSet::from_iter(columns.iter().filter_map(|column| column.checked_sub(left.width())));
            match of_right.len() {
                0 => is_of_pair(left, columns),
                count => count < columns.len() || is_of_pair(right, &of_right),
            }
        }
        _ => false,
    }
}
