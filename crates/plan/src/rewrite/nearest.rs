//! Leaves out the pairs that cannot win a top-k, as in `WHERE r.t <= l.t ORDER BY r.t DESC LIMIT 3` for each left row.
//!
//! `LATERAL`, a scalar subquery, `DISTINCT ON` and `row_number() <= k` all come to a top-k over a join, whose groups
//! depend on the left row alone. A sweep finds each left row's k-th best value, and the join then asks for no worse.
//!
//! The top-k stays above the join, and still breaks the ties. A pair is left out only if k pairs with the same left
//! row are strictly better, so every pair that ties with a winner is kept, and a left row that had a match still has one.
//! Any comparison beside the bound must hold for a better value if it holds for a worse one, as a second bound does.

use deltaflow_ir::{Edge, Fold, Framed, Framing, Operator, Ranking, Relation, Window};
use deltaflow_model::SortKey;
use deltaflow_scalar::{Comparison, Expr, Function};

use super::sides::{JoinedSides, is_harmless, is_less, uncanonical};
use super::sweep::{SideSweep, SweepBound};
use crate::exprs::{case, same};

/// The largest k for which the k-th time is looked up. A new right row revises that many of its neighbours.
const MAX_PLACES: u64 = 256;

/// Returns fewer `pairs`, among which are still those in the first `places` of each group of `window`.
pub(super) fn candidates(pairs: &Relation, window: &Window, places: u64) -> Option<Relation> {
    let join = JoinedSides::of(pairs).filter(|join| !window.group.is_empty() && join.can_summarize())?;
    join.both_ways().find_map(|join| {
        let is_left = |column: usize| join.split().is_left(&join.columns[column]);
        let key = window.order.iter().find(|key| !is_left(key.column))?;
        window.group.iter().all(|&column| is_left(column)).then_some(())?;
        first_pairs(&join, &join.columns[key.column], *key, window.ranking, places)
    })
}

/// Rebuilds `join` with at least the first `places` of each left row's pairs, which `key` sorts by `sorted`.
pub(super) fn first_pairs(
    join: &JoinedSides,
    sorted: &Expr,
    key: SortKey,
    ranking: Ranking,
    places: u64,
) -> Option<Relation> {
    let split = join.split();
    let (value, is_reversed) = deciding_value(join, sorted).filter(|(value, _)| places > 0 && is_harmless(value))?;
    let key = SortKey { descending: key.descending != is_reversed, ..key };
    let (loose, strict): (Vec<&Expr>, Vec<&Expr>) =
        join.comparisons().into_iter().partition(|term| favours(join, term, value, key.descending));
    let value = split.on_right(value);
    let mut join = join.clone();
    let term = match strict[..] {
        [term] => term,
        // The same right rows are the best for every left row.
        [] => {
            let input =
                join.right_rows().extend(join.keys().into_iter().map(|key| key.right).chain([value.canonical()]));
            let column = input.width() - 1;
            let group = (join.right.width()..column).collect();
            let ranking = if ranking == Ranking::RowNumber { Ranking::Rank } else { ranking };
            let window = Window { group, order: vec![SortKey { column, ..key }], ranking };
            let input = input.clone().filter(!input.column(column).test_null());
            join.right = Operator::Top { input, window, offset: 0, limit: Some(places) }.into();
            return (!loose.is_empty()).then(|| join.rebuilt());
        }
        _ => return None,
    };

    let bound = SweepBound::of(term, split)?;
    let mut sweep = SideSweep::new(&join, bound.clone());
    let is_nearest = bound.is_nearest(&value, key.descending);
    let value = if is_nearest { bound.time().clone() } else { value.canonical() };
    let worst = if places == 1 {
        let mut best = sweep.extreme(value.clone(), key.descending);
        // A null is the best value if it sorts first, and no comparison rejects it.
        if key.nulls_first && !is_nearest && loose.is_empty() {
            best = case(sweep.extreme(value.clone().test_null(), true), Expr::null(best.ty()), best);
        }
        sweep.pays(&join).then_some(())?;
        // A row at the nearest time meets the bound.
        join.terms.retain(|other| !(other == term && is_nearest && bound.values.len() == 1));
        best
    } else if is_nearest && bound.values.len() == 1 && ranking != Ranking::DenseRank && places <= MAX_PLACES {
        // The band join is to search between the bound and the k-th time, so the other bounds become plain tests.
        join.terms.iter_mut().filter(|term| loose.contains(&&**term)).for_each(|term| *term = term.clone().test_true());
        time_of_place(&mut sweep, places)
    } else {
        return None;
    };
    join.widen_left(sweep.rows());
    let value = join.split().on_pair(&value);
    join.terms.push(match places {
        1 if is_nearest => worst.compare(Comparison::Eq, value),
        1 => same(worst, value),
        _ => worst.compare(if bound.looks_back { Comparison::Le } else { Comparison::Ge }, value),
    });
    Some(join.rebuilt())
}

/// Asks `sweep` for the time of the match in this `place` from the nearest, or of the furthest if there are fewer.
fn time_of_place(sweep: &mut SideSweep, place: u64) -> Expr {
    let column = sweep.keys.len();
    let read = sweep.keys.iter_mut().map(|key| &mut key.right).chain([&mut sweep.bound.values[0][1]]);
    let columns = read.enumerate().map(|(at, expr)| std::mem::replace(expr, Expr::Column(at, expr.ty()))).collect();
    let order = vec![SortKey { column, descending: !sweep.bound.looks_back, nulls_first: false }];
    let call = Framed { fold: Fold::Nth { column, index: 0 }, start: Edge::Rows(1 - place as i64), end: Edge::Rows(0) };
    let framing = Framing { group: (0..column).collect(), order, calls: vec![call] };
    sweep.right = sweep.right.clone().project(columns).framed(framing);
    sweep.extreme(sweep.right.column(column + 1), sweep.bound.looks_back)
}

/// The right value that puts one left row's pairs in the same order as `expr` does, and whether in reverse.
fn deciding_value<'a>(join: &JoinedSides, expr: &'a Expr) -> Option<(&'a Expr, bool)> {
    if join.split().is_right(expr) {
        return Some((uncanonical(expr), false));
    }
    // All the differences would tie if their left operand were null.
    let (left, right, is_subtracted) = join.split().difference(expr)?;
    let may_be_null = |column| !join.terms.iter().any(|term| term.rejects_null(&|other| other == column));
    (!left.nullable(&may_be_null)).then_some((right, is_subtracted))
}

/// Whether `term` rejects a null `value`, and stays true if that gets greater, or lesser if not `is_greater_better`.
fn favours(join: &JoinedSides, term: &Expr, value: &Expr, is_greater_better: bool) -> bool {
    let Expr::Call(Function::Compare(how), operands, _) = term else { return false };
    let is_order = !matches!(how, Comparison::Eq | Comparison::Ne);
    [(0, *how), (1, how.flipped())].into_iter().any(|(at, how)| {
        let is_limit = is_order && join.split().is_left(&operands[1 - at]);
        is_limit && deciding_value(join, &operands[at]) == Some((value, is_less(how) == is_greater_better))
    })
}
