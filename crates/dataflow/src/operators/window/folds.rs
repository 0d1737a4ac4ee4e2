//! Aggregates many window frames in one pass over their rows, however much the frames overlap.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;

use deltaflow_ir::Fold;
use deltaflow_model::{Chunk, Column, Layout, ValueRef, diffs};

/// Some rows, and perhaps the aggregate of one or more earlier rows that belong before them.
pub(super) type ContinuedFrame<'a> = (Range<usize>, Option<ValueRef<'a>>);

/// Computes the aggregate of each of `frames`, whose starts and ends must never decrease.
pub(super) fn fold<'a>(
    fold: Fold,
    rows: &'a Chunk,
    ties: &[usize],
    frames: impl Iterator<Item = ContinuedFrame<'a>>,
) -> Column {
    match fold {
        Fold::Sum(column) => match rows.column(column) {
            numerics if numerics.layout() == Layout::Bytes => {
                let ranges = frames.map(|(frame, so_far)| (frame, so_far.unwrap_or(ValueRef::Null)));
                deltaflow_scalar::sum_numeric_ranges(numerics, ranges)
            }
            words => sums(words.words().iter().copied(), 0, frames),
        },
        Fold::Place => sums(std::iter::repeat_n(1, rows.len()), 1, frames),
        Fold::DensePlace => {
            sums((0..ties.len()).map(|row| i64::from(row == 0 || ties[row] != ties[row - 1])), 1, frames)
        }
        Fold::Least(column) => extremes(rows.column(column), Ordering::Less, frames),
        Fold::Greatest(column) => extremes(rows.column(column), Ordering::Greater, frames),
        Fold::Nth { column, index } => {
            let column = rows.column(column);
            let pick = |(mut frame, so_far): ContinuedFrame<'a>| {
                so_far.or_else(|| frame.nth(index as usize).map(|row| column.get(row))).unwrap_or(ValueRef::Null)
            };
            column_sharing_repeats(column.layout(), frames.map(pick))
        }
        Fold::Last { column, marker } => {
            let column = rows.column(column);
            let mut latest = None;
            let mut seen = 0;
            let is_marked = |&row: &usize| marker.is_none_or(|marker| !rows.column(marker).is_null(row));
            let pick = |(frame, so_far): ContinuedFrame<'a>| {
                latest = (std::mem::replace(&mut seen, frame.end)..frame.end).rfind(is_marked).or(latest);
                latest.filter(|row| frame.contains(row)).map(|row| column.get(row)).or(so_far).unwrap_or(ValueRef::Null)
            };
            column_sharing_repeats(column.layout(), frames.map(pick))
        }
    }
}

/// The column from which `fold` picks one value for each frame, if it does.
pub(super) fn picked_column(fold: Fold) -> Option<usize> {
    match fold {
        Fold::Least(column) | Fold::Greatest(column) => Some(column),
        Fold::Nth { column, .. } | Fold::Last { column, .. } => Some(column),
        Fold::Sum(_) | Fold::Place | Fold::DensePlace => None,
    }
}

/// Builds a column of `values`, in which neighbours that borrow the same string share one copy of it.
///
/// One row can supply the value of every frame that it is in. With a copy for each, a string of 100 kB in frames of
/// 10,000 rows would take 1 GB, although the operator has reserved memory only for the rows that it read.
fn column_sharing_repeats<'a>(layout: Layout, values: impl Iterator<Item = ValueRef<'a>>) -> Column {
    if layout == Layout::Word {
        return Column::from_values(layout, values);
    }
    let mut distinct = Vec::new();
    let mut positions = Vec::new();
    for value in values {
        match (distinct.last(), value) {
            (Some(&ValueRef::Bytes(previous)), ValueRef::Bytes(string)) if std::ptr::eq(previous, string) => {}
            _ => distinct.push(value),
        }
        positions.push(distinct.len() as u32 - 1);
    }
    Column::from_values(layout, distinct).gather(&positions)
}

/// Sums each frame as the difference of two prefix sums. A frame that continues no earlier sum begins with `base`.
fn sums<'a>(words: impl Iterator<Item = i64>, base: i64, frames: impl Iterator<Item = ContinuedFrame<'a>>) -> Column {
    let mut before = vec![0_i64];
    words.enumerate().for_each(|(row, word)| before.push(diffs::add(before[row], word)));
    let sum = |(frame, so_far): ContinuedFrame<'_>| {
        let base = if let Some(ValueRef::Word(word)) = so_far { word } else { base };
        diffs::add(diffs::add(before[frame.end], -before[frame.start]), base)
    };
    frames.map(sum).collect::<Vec<_>>().into()
}

/// The sliding minimum or maximum of each frame. A monotonic queue holds, best first, the rows that no later row beats.
fn extremes<'a>(column: &'a Column, better: Ordering, frames: impl Iterator<Item = ContinuedFrame<'a>>) -> Column {
    let mut unbeaten = VecDeque::new();
    let mut seen = 0;
    let best = |(frame, so_far): ContinuedFrame<'a>| {
        let earlier = so_far.unwrap_or(ValueRef::Null);
        for row in (std::mem::replace(&mut seen, frame.end)..frame.end).filter(|&row| !column.is_null(row)) {
            while unbeaten.pop_back_if(|&mut other| column.get(other).cmp(&column.get(row)) != better).is_some() {}
            unbeaten.push_back(row);
        }
        while unbeaten.pop_front_if(|&mut row| row < frame.start).is_some() {}
        let best = unbeaten.front().map(|&row| column.get(row));
        best.filter(|best| earlier == ValueRef::Null || best.cmp(&earlier) == better).unwrap_or(earlier)
    };
    column_sharing_repeats(column.layout(), frames.map(best))
}
