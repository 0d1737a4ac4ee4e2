//! Revises short stretches around many changes at once, in any number of groups.
//!
//! Each [neighbourhood](Neighbourhoods) of the changes becomes a part of one stretch. A part that proves too short is left
//! as it was, with the later changes of its group, and those are tried again with a longer reach.

use std::ops::Range;

use deltaflow_model::{Chunk, Column, Diff, RowOrder, ValueRef, diffs};
use deltaflow_state::{Groups, KnownGaps, NeighbourRequest, Neighbourhoods, Snapshot, StateFormat};

use super::stretch::{Stretch, StretchPart};
use super::{IS_END, Windows, read_neighbourhoods};
use crate::operators::workspace::{BatchTooLarge, PieceAllowance};

/// How many rows are first read on each side of a change. A running total needs two, and one beside a `lag` needs four.
pub(super) const FIRST_NEAR_REACH: Diff = 4;
/// A stretch that needs more rows than this is worth reading by itself.
pub(super) const MAX_NEAR_REACH: Diff = 256;

/// One attempt on some changes, with one reach.
pub(super) struct NearRound {
    /// The changes, with further columns that make them sort just before the first copy of their rows in the state.
    changes: Groups,
    /// The position of the first change that has not been tried.
    first: usize,
    reach: [Diff; 2],
    /// The changes that have been tried in vain, and the reach that they want.
    failed: Vec<u32>,
    wanted_reach: [Diff; 2],
}

/// Where a neighbourhood lies in the old state, and where its changes lie in the stretch.
struct NearPart {
    old: Range<usize>,
    changed: Range<usize>,
    /// The position of its first change.
    first_change: usize,
}

impl NearRound {
    /// Begins on some sorted `changes` to the input of a state with this `format`.
    pub(super) fn new(format: &StateFormat, changes: &Chunk, reach: [Diff; 2]) -> Self {
        let padding = (changes.width()..format.layouts.len()).map(|column| {
            let value = if column == changes.width() { ValueRef::Word(-1) } else { ValueRef::Null };
            Column::repeat(format.layouts[column], value, changes.len())
        });
        let padded = changes.with_columns(changes.columns().iter().cloned().chain(padding).collect());
        Self {
            changes: format.groups(format.as_sorted(padded)),
            first: 0,
            reach,
            failed: Vec::new(),
            wanted_reach: reach,
        }
    }

    pub(super) fn is_over(&self) -> bool {
        self.first == self.changes.rows.len()
    }

    /// The changes that have not been applied, with this `width`, and the reach that they want.
    pub(super) fn remainder(mut self, width: usize) -> (Chunk, [Diff; 2]) {
        self.failed.extend(self.first as u32..self.changes.rows.positions().end);
        (self.changes.rows.project(0..width).gather(&self.failed), self.wanted_reach)
    }

    /// Tries the next batch of changes, and returns the changes to the `state` that those which succeed cause.
    pub(super) fn revise_batch(
        &mut self,
        windows: &Windows,
        state: &Snapshot,
        gaps: &mut KnownGaps,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Chunk, BatchTooLarge> {
        let changes = &self.changes;
        let weight = allowance.piece_weight() / 2;
        let request = NeighbourRequest { changes, first: self.first, reach: self.reach, are_disjoint: true, weight };
        let mut near = read_neighbourhoods(state, &request, gaps, allowance)?;

        let mut group = 0;
        let mut group_end = |change: usize| {
            group += (group..changes.len()).take_while(|&group| changes.rows_of(group).end <= change).count();
            changes.rows_of(group).end
        };
        // A neighbourhood that was cut short may reach over the next change, which would undo its output.
        if near.is_cut_short {
            let last = near.ranges.pop().filter(|_| !near.ranges.is_empty()).ok_or(BatchTooLarge)?;
            near.taken.end -= last.filter(|&row| near.changes[row] != 0).count();
        }
        allowance.take_repeats(&near.rows.with_diffs(near.changes.clone()))?;
        let (old, stretch, parts) = merge(windows, &near);
        stretch.take_picked_strings(allowance)?;

        let affected =
            parts.iter().enumerate().map(|(at, it)| stretch.affected(at, it.changed.clone(), it.old.clone()));
        let affected = Vec::from_iter(affected);
        let new = stretch.state_of(&Vec::from_iter(affected.iter().flatten().map(|(span, _)| span.clone())), &old);

        // Keep each group's parts up to the first that is too short.
        let mut retracted = Vec::new();
        let mut added = Vec::new();
        let mut computed = 0..0;
        let mut failed_until = 0;
        for (at, (part, outcome)) in parts.iter().zip(affected).enumerate() {
            let outcome = outcome.and_then(|((rows, _), replaced)| {
                computed = computed.end..computed.end + rows.len();
                let affects_more = stretch.affects_more(at, [(&old, replaced.end), (&new, computed.end)]);
                if affects_more { Err(1) } else { Ok(replaced) }
            });
            match outcome {
                _ if part.first_change < failed_until => {}
                Ok(replaced) => {
                    retracted.extend(replaced.start as u32..replaced.end as u32);
                    added.extend(computed.start as u32..computed.end as u32);
                }
                Err(side) => {
                    failed_until = group_end(part.first_change);
                    self.failed.extend(part.first_change as u32..failed_until as u32);
                    self.wanted_reach[side] = 4 * self.reach[side];
                }
            }
        }
        self.first = near.taken.end.max(failed_until);
        Ok(Chunk::concat(&[old.gather(&retracted).negate(), new.gather(&added)]))
    }
}

/// Returns the old state of some neighbourhoods, and their rows after the changes.
fn merge<'a>(windows: &'a Windows, near: &Neighbourhoods) -> (Chunk, Stretch<'a>, Vec<NearPart>) {
    let width = windows.input.layouts.len();
    let [copy_numbers, end_bits] = [width, width + 1].map(|column| near.rows.column(column).words());
    let order = RowOrder::new(&near.rows, &near.rows, &windows.input.order);
    let mut stored = Vec::new();
    let mut distinct = Vec::new();
    let mut counts: Vec<Diff> = Vec::new();
    let mut parts = Vec::new();
    let mut places = Vec::new();
    // How many copies the distinct rows have in all, and how many changes there have been.
    let mut listed = 0;
    let mut change = near.taken.start;
    for range in &near.ranges {
        let is_new_group = range.clone().all(|row| near.changes[row] != 0);
        let is_truncated =
            IS_END.map(|bit| !is_new_group && end_bits[range.clone()].iter().all(|bits| bits & bit == 0));
        let mut place = NearPart { old: stored.len()..0, changed: usize::MAX..usize::MAX, first_change: change };
        let start = distinct.len();

        // A row whose first copies were not read is left out. Any other is its change, if it has one, and then its copies.
        let mut rows = range.clone().skip_while(|&row| copy_numbers[row] > 0).peekable();
        while let Some(&row) = rows.peek() {
            let is_change = rows.next_if(|&row| near.changes[row] != 0).is_some();
            let before = stored.len();
            while let Some(copy) = rows.next_if(|&copy| copy == row || order.equal(copy, row)) {
                stored.push(copy as u32);
            }
            let count = diffs::add((stored.len() - before) as Diff, near.changes[row]).max(0);
            distinct.push(row as u32);
            counts.push(count);
            if is_change {
                place.changed = place.changed.start.min(listed)..listed + count as usize;
                change += 1;
            }
            listed += count as usize;
        }
        place.old.end = stored.len();
        places.push(place);
        parts.push(StretchPart { rows: start..distinct.len(), is_truncated });
    }
    let distinct = Chunk::new(near.rows.project(0..width).gather_columns(&distinct), counts);
    (near.rows.gather(&stored), Stretch::of_parts(&windows.framing, &windows.input, &distinct, parts), places)
}
