//! Aggregates many window frames in one pass over their rows, however much the frames overlap.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;

use deltaflow_ir::Fold;
use deltaflow_model::{Chunk, Column, Layout, ValueRef, diffs};

/// Computes the aggregate of each of `frames`, whose starts and ends must never decrease.
///
/// `so_far` is the aggregate of one or more earlier rows that belong at the start of every frame.
pub(super) fn fold(
    fold: Fold,
    rows: &Chunk,
    ties: &[usize],
    frames: impl Iterator<Item = Range<usize>>,
    so_far: Option<ValueRef<'_>>,
) -> Column {
    let word_or = |otherwise| if let Some(ValueRef::Word(word)) = so_far { word } else { otherwise };
    let earlier = so_far.unwrap_or(ValueRef::Null);
    match fold {
        Fold::Sum(column) => match rows.column(column) {
            numerics if numerics.layout() == Layout::Bytes => {
                deltaflow_scalar::sum_numeric_ranges(numerics, earlier, frames)
            }
            words => sums(words.words().iter().copied(), word_or(0), frames),
        },
        Fold::Place => frames.map(|frame| word_or(1) + frame.len() as i64).collect::<Vec<_>>().into(),
        Fold::DensePlace => {
            sums((0..ties.len()).map(|row| i64::from(row == 0 || ties[row] != ties[row - 1])), word_or(1), frames)
        }
        Fold::Least(column) => extremes(rows.column(column), Ordering::Less, earlier, frames),
        Fold::Greatest(column) => extremes(rows.column(column), Ordering::Greater, earlier, frames),
        Fold::Nth { column, index } => {
            let column = rows.column(column);
            let pick =
                |mut frame: Range<usize>| so_far.or_else(|| frame.nth(index as usize).map(|row| column.get(row)));
            column_sharing_repeats(column.layout(), frames.map(|frame| pick(frame).unwrap_or(ValueRef::Null)))
        }
        Fold::Last { column, marker } => {
            let column = rows.column(column);
            let mut latest = None;
            let mut seen = 0;
            let is_marked = |&row: &usize| marker.is_none_or(|marker| !rows.column(marker).is_null(row));
            let pick = |frame: Range<usize>| {
                latest = (std::mem::replace(&mut seen, frame.end)..frame.end).rfind(is_marked).or(latest);
                latest.filter(|row| frame.contains(row)).map_or(earlier, |row| column.get(row))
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

/// Sums each frame as the difference of two prefix sums, plus `base`.
fn sums(words: impl Iterator<Item = i64>, base: i64, frames: impl Iterator<Item = Range<usize>>) -> Column {
    let mut before = vec![0_i64];
    words.enumerate().for_each(|(row, word)| before.push(diffs::add(before[row], word)));
    frames.map(|frame| diffs::add(diffs::add(before[frame.end], -before[frame.start]), base)).collect::<Vec<_>>().into()
}

/// The sliding minimum or maximum of each frame. A monotonic queue holds, best first, the rows that no later row beats.
fn extremes(
    column: &Column,
    better: Ordering,
    earlier: ValueRef<'_>,
    frames: impl Iterator<Item = Range<usize>>,
) -> Column {
    let mut unbeaten = VecDeque::new();
    let mut seen = 0;
    let best = |frame: Range<usize>| {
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
