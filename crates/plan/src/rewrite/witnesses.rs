//! Answers an `EXISTS` from the extremes of the right rows, without listing the rows that match.
//!
//! | some right row has | exactly if |
//! | --- | --- |
//! | `l < r` | `l < max(r)` |
//! | `l <> r` | `l` and `min(r)` are not null, and `l` is not both `min(r)` and `max(r)` |
//! | `a OR b` | some row has `a`, or some row has `b` |
//!
//! With one such term beside the keys, the extremes are those of the key. If there is an inequality as well, they are
//! those of the rows that meet it, which a sweep finds. That covers a window with two ends, and periods that overlap.
//!
//! Extremes skip nulls, for which no comparison is true. They order floats as comparisons do, with NaN greatest.
//! Copies of a right row make no difference, and those of a left row are kept.

use deltaflow_ir::{Aggregate, AggregateFunction, JoinType, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function};

use super::sides::{JoinedSides, SideSplit, is_less};
use super::sweep::{SideSweep, SweepBound};
use crate::exprs::{case, intern, same};

/// Rewrites a semi join or an anti join.
pub(super) fn of_exists(relation: &Relation) -> Option<Relation> {
    from_extremes(&JoinedSides::of(relation).filter(JoinedSides::can_summarize)?)
}

/// Rewrites the `DISTINCT` of one side's columns of some `pairs`, which is how an `EXISTS` in an expression is bound.
pub(super) fn of_distinct(pairs: &Relation) -> Option<Relation> {
    let join = JoinedSides::of(pairs).filter(|join| join.kind == JoinType::Inner && join.can_summarize())?;
    let join = join.both_ways().find(|join| join.columns.iter().all(|column| join.split().is_left(column)))?;
    let join = JoinedSides { kind: JoinType::Semi, ..join };
    Some(if has_one_inequality(&join) { join.rebuilt() } else { from_extremes(&join)? }.distinct())
}

/// Whether lowering finds the witness by itself, as the moving bound of a band join.
fn has_one_inequality(join: &JoinedSides) -> bool {
    matches!(join.comparisons()[..], [only] if join.split().ordered(only).is_some())
}

fn from_extremes(join: &JoinedSides) -> Option<Relation> {
    let bound = |term| SweepBound::of(term, join.split());
    let rows = match join.comparisons()[..] {
        _ if has_one_inequality(join) => None,
        [only] if let Some(bound) = bound(only) => by_sweep(join, bound, None),
        [only] => by_key(join, only),
        [this, that] => {
            let ways = [(this, that), (that, this)].into_iter();
            let mut ways = Vec::from_iter(ways.filter_map(|(first, other)| Some((bound(first)?, other))));
            ways.sort_by_key(|(bound, other)| preference(bound, other, join.split()));
            ways.into_iter().find_map(|(bound, other)| by_sweep(join, bound, Some(other)))
        }
        _ => None,
    };
    Some(rows?.project(join.columns.clone()))
}

/// Ranks a choice of the term to sweep by, the best lowest.
///
/// A window is swept from the end that is the left row's own time. Right rows that arrive in order then change each
/// left row's nearest match once at most.
fn preference(bound: &SweepBound, other: &Expr, split: SideSplit) -> [bool; 2] {
    let is_window = SweepBound::of(other, split).is_some_and(|other| bound.is_nearest(other.time(), !other.looks_back));
    [is_window && !matches!(bound.values[0][0], Expr::Column(..)), !bound.looks_back]
}

/// The left rows that the join keeps, and further columns. A match meets `bound`, and the `other` term if there is one.
fn by_sweep(join: &JoinedSides, bound: SweepBound, other: Option<&Expr>) -> Option<Relation> {
    let mut sweep = SideSweep::new(join, bound.clone());
    let found = match other {
        Some(term) => some_row_passes(term, join.split(), &mut |value, is_greatest| sweep.extreme(value, is_greatest))?,
        None => !sweep.extreme(bound.time().clone(), bound.looks_back).test_null(),
    };
    let is_kept =
        if join.kind == JoinType::Semi { found } else { !Expr::and([found, join.left_condition()]).test_true() };
    sweep.pays(join).then(|| sweep.rows().filter(is_kept))
}

/// Like [`by_sweep`], for a match that meets only `term`. Each left row looks up one summary of its key's right rows.
fn by_key(join: &JoinedSides, term: &Expr) -> Option<Relation> {
    let split = join.split();
    let keys = join.keys();
    // Lowering makes one anti join of each choice, which follows a moving extreme more cheaply.
    if keys.is_empty() && join.kind == JoinType::Anti && matches!(term, Expr::Or(_)) {
        let is_inequality = |choice: &Expr| !split.is_mixed(choice) || split.ordered(choice).is_some();
        (!term.children().all(is_inequality)).then_some(())?;
    }
    let mut calls = Vec::new();
    let mut found = some_row_passes(term, split, &mut |value, is_greatest| {
        let functions = match value.ty() {
            Type::Bool => [AggregateFunction::BoolAnd, AggregateFunction::BoolOr],
            _ => [AggregateFunction::Min, AggregateFunction::Max],
        };
        let call = Aggregate::new(functions[usize::from(is_greatest)], value);
        Expr::Column(split.0 + keys.len() + intern(&mut calls, call.clone()), call.ty())
    })?;
    let keyed = join.right_rows().extend(keys.iter().map(|key| key.right.clone()));
    let extremes = keyed.clone().aggregate((join.right.width()..keyed.width()).collect(), calls);

    // The summary holds only what the test needs, so that most changes to an extreme meet no left row.
    let mut summary = extremes.columns()[..keys.len()].to_vec();
    replace_right_parts(&mut found, split, &mut |part| {
        Expr::Column(split.0 + intern(&mut summary, split.on_right(part)), part.ty())
    });
    let on = keys.iter().zip(&summary).map(|(key, column)| key.matches(split.on_pair(column)));
    let on = Expr::and(on).fold();
    let found = Expr::and([found, join.left_condition()]);
    let summary = extremes.project(summary);
    Some(match join.kind {
        _ if keys.is_empty() => join.left.clone().join(summary, join.kind, found),
        JoinType::Semi => join.left.clone().join(summary, JoinType::Inner, on).filter(found),
        _ => join.left.clone().join(summary, JoinType::Left, on).filter(!found.test_true()),
    })
}

/// A test that is true exactly if `term` is true for some right row. `extreme` gives the greatest or the least of a
/// value over those rows.
fn some_row_passes(term: &Expr, split: SideSplit, extreme: &mut impl FnMut(Expr, bool) -> Expr) -> Option<Expr> {
    let mut some_row = |test: Expr| !extreme(case(test, Expr::boolean(true), Expr::null(Type::Bool)), true).test_null();
    match term {
        _ if split.is_right(term) => Some(some_row(split.on_right(term))),
        _ if split.is_left(term) => Some(Expr::and([term.clone(), some_row(Expr::boolean(true))])),
        Expr::Or(choices) => {
            let tests = choices.iter().map(|choice| some_row_passes(choice, split, extreme));
            tests.collect::<Option<Vec<_>>>().map(Expr::or)
        }
        Expr::Call(Function::Not, negated, _) => {
            let Expr::Call(Function::Same, operands, _) = &negated[0] else { return None };
            let [left, right] = split.one_of_each(&operands[0], &operands[1])?.map(Expr::clone);
            let is_null = split.on_right(&right).test_null();
            let differs_by_null = case(left.clone().test_null(), some_row(!is_null.clone()), some_row(is_null));
            Some(Expr::or([differs_by_null, some_row_passes(&left.compare(Comparison::Ne, right), split, extreme)?]))
        }
        Expr::Call(Function::Compare(how), operands, _)
            if let Some(at) = (0..2).find(|&at| split.is_left(&operands[1 - at]))
                && let Some((_, right, is_subtracted)) = split.difference(&operands[at])
                && !matches!(how, Comparison::Eq | Comparison::Ne) =>
        {
            let best = extreme(split.on_right(right), (is_less(*how) == (at == 0)) == is_subtracted);
            let mut test = term.clone();
            replace_right_parts(&mut test, split, &mut |_| best.clone());
            Some(test)
        }
        _ => {
            let (left, how, right) = split.compared(term).filter(|(_, how, _)| *how != Comparison::Eq)?;
            let [left, right] = Expr::canonical_together(vec![left.clone(), split.on_right(right)]).try_into().ok()?;
            if how != Comparison::Ne {
                return Some(left.compare(how, extreme(right, is_less(how))));
            }
            let [least, greatest] = [false, true].map(|is_greatest| extreme(right.clone(), is_greatest));
            let only = case(least.clone().compare(Comparison::Eq, greatest), least.clone(), Expr::null(least.ty()));
            Some(Expr::and([!least.test_null(), !left.clone().test_null(), !same(left, only)]))
        }
    }
}

/// Replaces the largest parts of `expr` that read only right columns.
fn replace_right_parts(expr: &mut Expr, split: SideSplit, replacement: &mut impl FnMut(&Expr) -> Expr) {
    if split.is_right(expr) {
        *expr = replacement(expr);
    } else {
        expr.children_mut().for_each(|child| replace_right_parts(child, split, replacement));
    }
}
