//! Gives a window function only the first rows of each partition, where its reader needs no others.
//!
//! A new first row changes `first_value` and `row_number` for its whole partition. But a reader sees few of those changes if
//! it keeps only the first ranks, or limits the rows by the window's own order, or reads only values that the whole
//! partition has in common. A top-k then goes below the window, and keeps those rows and the ones that their frames reach.
//!
//! Invariant: the top-k breaks ties as the window does, or else keeps all the rows that tie. It is not added over rows that
//! can fail, since it would hide the errors of those that it drops.

use std::collections::BTreeSet;

use deltaflow_ir::{Edge, Fold, Framed, Framing, Operator, Ranking, Relation, Window};
use deltaflow_model::SortKey;
use deltaflow_scalar::{Comparison, Expr};

use super::sides::inline_small;
use crate::exprs::as_column;
use crate::lower::may_really_fail;
use crate::notices::MAX_CHEAP_LIMIT;
use crate::ties::tie_breakers;

/// The number from which the results of a window's calls are numbered, beside the columns of any relation.
const FIRST_RESULT: usize = 1 << 24;

/// If the window's `column` is a rank, returns the window's rows up to the rank `last`.
pub(crate) fn cap_frames(input: &Relation, framing: &Framing, column: usize, last: u64) -> Option<Relation> {
    let call = framing.calls[column.checked_sub(input.width())?];
    let rankings = [Ranking::RowNumber, Ranking::Rank, Ranking::DenseRank];
    let ranking = rankings.into_iter().find(|&ranking| call == Framed::ranking(ranking))?;
    let window = Window { group: framing.group.clone(), order: framing.order.clone(), ranking };
    let framed = within_reach(input, framing, window, last)?.framed(framing.clone());

    // The rows that were kept only for the frames of others have wrong values themselves.
    let is_wanted = framed.column(column).compare(Comparison::Le, Expr::bigint(last as i64));
    Some(framed.filter(is_wanted))
}

/// The rows of a window's `input` that it needs, if only the first `places` of `limit` are read. The `terms` compute the group
/// and then the order of `limit` from the window's output.
///
/// Any row that is not needed itself has at least `places` rows ahead of it, so its values do not matter.
pub(crate) fn under_limit(
    input: &Relation,
    framing: &Framing,
    limit: &Window,
    terms: &[Expr],
    places: u64,
) -> Option<Relation> {
    let columns = definitions(input);
    let terms = inline_small(terms, &with_results(&columns, input, framing))?;
    let (of_group, of_order) = terms.split_at(limit.group.len());
    let partitioning = |term: &Expr| framing.group.iter().copied().find(|&column| columns[column] == *term);
    let group = Vec::from_iter(of_group.iter().map(partitioning).collect::<Option<BTreeSet<usize>>>()?);

    // Find the terms with which both orders begin.
    let sorting = of_order.iter().zip(&limit.order).filter(|(term, _)| !of_group.contains(term));
    let own = framing.order.iter().filter(|key| !group.contains(&key.column));
    let agrees = |((term, key), own): &((&Expr, &SortKey), &SortKey)| {
        columns[own.column] == **term && SortKey { column: own.column, ..**key } == **own
    };
    let order = Vec::from_iter(sorting.zip(own).take_while(agrees).map(|(_, own)| *own));

    // The next row of a partition may be anywhere in a group of several partitions.
    let has_one_partition = framing.group.iter().all(|column| group.contains(column));
    let is_in_reach = has_one_partition || FrameReach::of(framing)?.ahead == 0;
    let ranking = if limit.ranking == Ranking::DenseRank { Ranking::DenseRank } else { Ranking::Rank };
    is_in_reach.then(|| within_reach(input, framing, Window { group, order, ranking }, places))?
}

/// Restates `relation` for a reader that ignores duplicates and computes only the values `read`. If those are the same for
/// all the rows of a window's partition, the window is given only the first and the last row of each.
pub(super) fn only_ends(relation: &Relation, read: &[Expr]) -> Option<Relation> {
    let fewer = match relation.operator() {
        Operator::Project { input, exprs } => only_ends(input, &inline_small(read, exprs)?)?,
        Operator::Filter { input, predicate } => only_ends(input, &[read, std::slice::from_ref(predicate)].concat())?,
        Operator::Frames { input, framing } => ends(input, framing, read)?,
        _ => return None,
    };
    Some(relation.operator().map_inputs(|_| fewer.clone()).into())
}

/// The first or the last row of each partition, or both, if the values that are `read` follow from those.
fn ends(input: &Relation, framing: &Framing, read: &[Expr]) -> Option<Relation> {
    let columns = definitions(input);
    let partition = Vec::from_iter(framing.group.iter().map(|&column| &columns[column]));
    let mut results = BTreeSet::new();
    let read = inline_small(read, &with_results(&columns, input, framing))?;
    read.iter().all(|value| is_function_of(value, &partition, &mut results)).then_some(())?;

    // A frame that has its own row is never empty.
    let mut reads_first = false;
    let mut read_of_last = BTreeSet::new();
    for Framed { fold, start, end } in results.into_iter().map(|call| framing.calls[call]) {
        match (fold, start, end) {
            (Fold::Nth { index: 0, .. }, Edge::Unbounded, Edge::Unbounded | Edge::Rows(0..) | Edge::Ties(0..)) => {
                reads_first = true
            }
            (
                Fold::Last { column, marker: None },
                Edge::Unbounded | Edge::Rows(..=0) | Edge::Ties(..=0),
                Edge::Unbounded,
            ) => _ = read_of_last.insert(column),
            _ => return None,
        }
    }

    let mut orders = Vec::from_iter(reads_first.then(|| framing.order.clone()));
    if !read_of_last.is_empty() {
        let keys = framing.keys();
        let ties = &BTreeSet::from_iter(tie_breakers(input, &keys, &read_of_last)) | &read_of_last;
        let ties = ties.difference(&keys).map(|&column| SortKey::ascending(column));
        orders.push(framing.order.iter().copied().chain(ties).map(SortKey::reversed).collect());
    }
    let first = |order| top(input, Window { group: framing.group.clone(), order, ranking: Ranking::RowNumber }, 1);
    let mut inputs = orders.into_iter().map(first).collect::<Option<Vec<Relation>>>()?;
    if inputs.len() > 1 { Some(Operator::Union { inputs }.into()) } else { inputs.pop() }
}

/// Whether `value` follows from the `known` values and from the results of a window's calls, which it adds to `results`.
fn is_function_of(value: &Expr, known: &[&Expr], results: &mut BTreeSet<usize>) -> bool {
    known.contains(&value)
        || match as_column(value) {
            Some(column) => column.checked_sub(FIRST_RESULT).map(|call| results.insert(call)).is_some(),
            None => value.children().all(|part| is_function_of(part, known, results)),
        }
}

/// How far beyond its own row any frame of a window goes.
struct FrameReach {
    /// The most rows, or sets of tied rows.
    ahead: u64,
    /// Whether a frame ends with all the rows that tie.
    takes_ties: bool,
}

impl FrameReach {
    /// Returns `None` if there is no bound.
    fn of(framing: &Framing) -> Option<Self> {
        let mut reach = Self { ahead: 0, takes_ties: false };
        for call in &framing.calls {
            let ahead = match (call.fold, call.start, call.end) {
                (Fold::Nth { index, .. }, Edge::Unbounded, Edge::Unbounded | Edge::Ties(0..)) => index.into(),
                (_, _, Edge::Rows(by)) => by,
                (_, _, Edge::Ties(by)) => {
                    reach.takes_ties |= by >= 0;
                    by
                }
                (_, _, Edge::Unbounded | Edge::Value { .. }) => return None,
            };
            reach.ahead = reach.ahead.max(ahead.max(0).unsigned_abs());
        }
        Some(reach)
    }
}

/// The rows of `input` in the first `places` of `window`, and at least those that their frames reach.
fn within_reach(input: &Relation, framing: &Framing, window: Window, places: u64) -> Option<Relation> {
    let FrameReach { ahead, takes_ties } = FrameReach::of(framing)?;
    let ranking = match window.ranking {
        Ranking::RowNumber if !takes_ties => Ranking::RowNumber,
        Ranking::RowNumber | Ranking::Rank if ahead == 0 => Ranking::Rank,
        _ => Ranking::DenseRank,
    };
    top(input, Window { ranking, ..window }, places.saturating_add(ahead))
}

/// The first rows of `input`, unless that would hide an error or save nothing.
fn top(input: &Relation, window: Window, limit: u64) -> Option<Relation> {
    let keeps_all = window.order.is_empty() && window.ranking != Ranking::RowNumber;
    let is_limited = matches!(input.operator(),
        Operator::Top { window: kept, offset: 0, limit: Some(most), .. } if *kept == window && *most <= limit);
    let can_fail = || input.parts().into_iter().flat_map(|part| part.operator().exprs()).any(may_really_fail);
    (limit <= MAX_CHEAP_LIMIT && !keeps_all && !is_limited && !can_fail())
        .then(|| Operator::Top { input: input.clone(), window, offset: 0, limit: Some(limit) }.into())
}

/// What each column of `input` is computed from, so that a reader's `date_trunc('day', at)` is seen to be the window's.
fn definitions(input: &Relation) -> Vec<Expr> {
    if let Operator::Project { exprs, .. } = input.operator() { exprs.clone() } else { input.columns() }
}

/// The `columns` of a window's `input`, followed by the results of its calls.
fn with_results(columns: &[Expr], input: &Relation, framing: &Framing) -> Vec<Expr> {
    let results = (FIRST_RESULT..).zip(&framing.calls).map(|(at, call)| Expr::Column(at, call.fold.ty(input.types())));
    columns.iter().cloned().chain(results).collect()
}
