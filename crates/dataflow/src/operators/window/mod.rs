//! Window functions, recomputed for only the stretch of a group that a change can affect.
//!
//! ```text
//!            anchor            changes          last
//!   . . . [ o  o  A  o  o  o  x  o  x  o  o  o  L  o ] . . .
//!                    '------ computed again ----'
//! ```
//!
//! The *anchor* is a row before the changes whose frames, like all earlier frames, do not include them. A running total
//! continues from the anchor's value. The *last* row is one after which no frame includes the changes, or the changes
//! no longer make a difference. If the stretch that was read has no such rows, a longer one is read. See
//! `journal/windows.md`.

mod folds;
mod stretch;

use std::ops::Range;

use deltaflow_ir::{Edge, Fold, Framed, Framing};
use deltaflow_model::{Chunk, CommitTime, Layout, RowOrder};

use self::stretch::Stretch;
use super::{Intake, PhysicalOperator, Pieces, first_input, one};
use crate::arrangement::{Arrangement, Groups, RowMark, RunFormat, Snapshot};

/// Reading one stretch costs about as much as recomputing this many rows in a batch.
const ROWS_PER_STRETCH: usize = 48;

/// The two columns that the state has between a row and its function values: which copy of the row it is, and two bits
/// that say whether it is the first and the last of its group. Without the bits, finding a group's end would mean
/// reading past expired rows that have not been compacted yet.
const BOOKKEEPING: [Layout; 2] = [Layout::Word; 2];
/// The bits that mark the first and the last row of a group.
const IS_END: [i64; 2] = [1, 2];

pub(super) struct WindowOperator {
    framing: Framing,
    input: RunFormat,
    state: Arrangement,
}

pub(super) fn format(output: &[Layout], framing: &Framing) -> RunFormat {
    let (input, values) = output.split_at(output.len() - framing.calls.len());
    RunFormat::new(&[input, &BOOKKEEPING, values].concat(), &framing.group, &framing.order)
}

/// Drops the bookkeeping columns from rows of the state.
pub(super) fn output(state: &Chunk, calls: usize) -> Chunk {
    let values = state.width() - calls;
    state.project((0..values - BOOKKEEPING.len()).chain(values..state.width()))
}

impl PhysicalOperator for WindowOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let changes = self.input.groups(self.input.sort(&first_input(&changes)));
        let sizes = self.state.latest().updates(&changes);
        // Groups that are small compared with their changes are recomputed whole, in one batch.
        let (small, large): (Vec<usize>, Vec<usize>) =
            (0..changes.len()).partition(|&group| sizes[group] <= ROWS_PER_STRETCH * changes.rows_of(group).len());

        let rows: Vec<u32> = small.into_iter().flat_map(|group| changes.rows_of(group)).map(|row| row as u32).collect();
        let mut revisions = vec![self.state.apply(time, &self.revise_wholly(changes.rows.gather(&rows)))];

        // Each round leaves the state correct for the changes applied so far, so the stretches of different rounds may
        // overlap.
        let mut waiting: Vec<_> = large.into_iter().map(|group| (group, changes.rows_of(group))).collect();
        while !waiting.is_empty() {
            let state = self.state.latest();
            let round = waiting.iter_mut().map(|(group, rows)| self.revise_near(&state, &changes, *group, rows));
            revisions.push(self.state.apply(time, &Chunk::concat(&round.collect::<Vec<_>>())));
            waiting.retain(|(_, rows)| !rows.is_empty());
        }
        one(output(&Chunk::concat(&revisions), self.framing.calls.len()).consolidate())
    }

    /// If a time came in parts, each part would emit running totals that the next part retracts.
    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }
}

impl WindowOperator {
    pub(super) fn new(framing: &Framing, state: &Arrangement) -> Self {
        let layouts = &state.format().layouts;
        let input = &layouts[..layouts.len() - BOOKKEEPING.len() - framing.calls.len()];
        Self {
            input: RunFormat::new(input, &framing.group, &framing.order),
            framing: framing.clone(),
            state: state.clone(),
        }
    }

    /// Recomputes every group that `changes` touch, and returns the changes to the state.
    fn revise_wholly(&self, changes: Chunk) -> Chunk {
        let changes = self.input.groups(self.input.as_sorted(changes));
        let old = self.state.latest().lookup(&changes).rows;
        let stretch = self.changed(&old, &changes.rows, [false; 2]);
        Chunk::concat(&[old.negate(), stretch.state(0..stretch.len(), None)])
    }

    /// Consumes a prefix of `rows`, which are changes to one group, and returns the changes that they cause to the
    /// state.
    fn revise_near(&self, state: &Snapshot, changes: &Groups, group: usize, rows: &mut Range<usize>) -> Chunk {
        let key = state.mark_of(changes, group);
        let width = self.input.layouts.len();
        let first = RowMark::of_row(&self.input, changes.ranks[group], &changes.rows, rows.start, width);
        let mut reach = [if self.framing.calls.iter().any(needs_whole_group) { usize::MAX } else { 8 }; 2];
        // Read around the first change, and read four times as far on whichever side proves too short.
        loop {
            let (old, is_truncated) = state.around(&key, &first, reach);
            let has_end = |side: usize| old.column(width + 1).words().iter().any(|bits| bits & IS_END[side] != 0);
            let is_truncated = [0, 1].map(|side| is_truncated[side] && !has_end(side));
            let order = RowOrder::new(&changes.rows, &old, &self.input.order);
            let is_within =
                |&row: &usize| !is_truncated[1] || !old.is_empty() && order.compare(row, old.len() - 1).is_le();
            let taken = changes.rows.slice(rows.start..rows.start + rows.clone().take_while(is_within).count());
            let outcome =
                if taken.is_empty() { Err(1) } else { self.changed(&old, &taken, is_truncated).revision(&old, &taken) };
            match outcome {
                Ok(revision) => {
                    rows.start += taken.len();
                    return revision;
                }
                Err(side) => reach[side] = reach[side].saturating_mul(4),
            }
        }
    }

    /// The stretch that results from applying `changes` to the `old` rows of the state.
    fn changed(&self, old: &Chunk, changes: &Chunk, is_truncated: [bool; 2]) -> Stretch<'_> {
        let rows = Chunk::concat(&[old.project(0..changes.width()), changes.clone()]);
        Stretch::new(&self.framing, &self.input, &self.input.groups(self.input.sort(&rows)), is_truncated)
    }
}

/// Whether the function's value cannot be computed from nearby rows and their stored values.
fn needs_whole_group(call: &Framed) -> bool {
    call.end == Edge::Unbounded || call.start == Edge::Unbounded && matches!(call.fold, Fold::Nth { index: 1.., .. })
}
