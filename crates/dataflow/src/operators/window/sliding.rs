//! Window functions whose frames lie within a few rows of their own, such as `lag`, `lead` and moving averages.
//!
//! Their values follow from a row's neighbours, so only the input is stored. The functions are computed twice over each
//! neighbourhood of the changes, as it was and as it will be, and the output is the difference:
//!
//! ```text
//! before    a     c          lag: (a, null) (c, a)
//! after     a  b  c          lag: (a, null) (b, a) (c, b)
//! ```
//!
//! A value at the edge, like that of `a`, may be wrong. Its frame has no change, so it is the same both times and cancels.
//!
//! Invariant: the output of a time has each row at most once. See `journal/walking-packed-rows.md`.

use std::ops::Range;
use std::sync::Arc;

use deltaflow_ir::{Edge, Framing};
use deltaflow_model::{Chunk, CommitTime, Diff, RowOrder, diffs};
use deltaflow_state::{Arrangement, Groups, KnownGaps, NeighbourRequest, Neighbourhoods, Snapshot, StateFormat};
use parking_lot::Mutex;

use super::{PURPOSE, folds, read_neighbourhoods};
use crate::operators::join::by_key;
use crate::operators::sort_buffer::SortBuffer;
use crate::operators::workspace::{BatchTooLarge, Offloaded, PieceAllowance, STRING_COPIES, Workspace};
use crate::operators::{Intake, PhysicalOperator, Pieces, first_input, in_bounded_pieces};

pub(super) struct SlidingOperator {
    frames: Arc<SlidingFrames>,
    /// The input, in the window's order.
    state: Arrangement,
    /// The changes at the current time.
    changes: SortBuffer,
    workspace: Workspace,
}

/// The functions. They read snapshots of the state, so any thread can compute them.
struct SlidingFrames {
    framing: Framing,
    /// How many rows the frames reach before their own row, and after it.
    reach: [usize; 2],
    format: Arc<StateFormat>,
    gaps: Mutex<KnownGaps>,
}

/// Goes through some rows in order, a batch of neighbourhoods at a time.
struct SlidingPass {
    frames: Arc<SlidingFrames>,
    workspace: Workspace,
    purpose: PassPurpose,
    /// The rows that have not been looked at yet, in ascending pieces.
    unread: Pieces,
    /// The current piece, and how many of its rows have been taken.
    piece: Option<(Groups, usize)>,
    offloaded: Option<Offloaded<SlidingBatch>>,
    /// The output that later changes may undo.
    held_back: Option<Chunk>,
}

enum PassPurpose {
    /// The rows are the changes at a time. They are applied to the state, and the output's changes are wanted.
    Change(Arrangement, CommitTime),
    /// The rows are among those of this state, and are wanted with their values.
    Scan(Snapshot),
}

struct SlidingBatch {
    /// The positions in the piece of the rows that were taken.
    taken: Range<usize>,
    output: Chunk,
    /// Whether the output is known to have each row at most once.
    is_net: bool,
    /// The first row whose frames might have a later change.
    unsettled_from: Chunk,
}

impl SlidingOperator {
    pub(super) fn new(framing: &Framing, state: &Arrangement, workspace: Workspace) -> Self {
        let frames = SlidingFrames::new(framing, state.format(), &workspace);
        Self { frames, state: state.clone(), changes: SortBuffer::new(state.format(), &workspace), workspace }
    }
}

impl PhysicalOperator for SlidingOperator {
    fn stage(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.changes.push(first_input(&changes));
        self.changes.merging()
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.changes.push(first_input(&changes));
        // Otherwise the first read would write out the retractions of the rows that expired at the last step.
        self.state.complete_before(time);
        self.frames.pass(PassPurpose::Change(self.state.clone(), time), self.changes.drain(), &self.workspace)
    }

    /// If each part of a time were applied alone, it would emit values that the next part retracts.
    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }
}

/// Appends the functions' values to the `scanned` rows of the `state`.
pub(super) fn content(framing: &Framing, state: Snapshot, scanned: Pieces, workspace: &Workspace) -> Pieces {
    let frames = SlidingFrames::new(framing, state.format(), workspace);
    // Unlike changes, content has its columns even where it is empty.
    let no_rows = Chunk::empty(&state.format().layouts);
    let no_rows = frames.evaluate(&no_rows, ListedCopies::default(), &mut workspace.small_allowance(PURPOSE));
    let no_rows = no_rows.expect("no rows take no memory");
    let pieces = frames.pass(PassPurpose::Scan(state), scanned, workspace);
    Box::new(pieces.map(move |rows| if rows.is_empty() { no_rows.clone() } else { rows }))
}

impl Iterator for SlidingPass {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        if let Some(offloaded) = &self.offloaded {
            let Some(batch) = offloaded.poll() else { return Some(Chunk::empty(&[])) };
            self.offloaded = None;
            return Some(self.apply(batch));
        }
        let Some((piece, first)) = &self.piece else {
            return if self.read_piece() { Some(Chunk::empty(&[])) } else { self.held_back.take() };
        };
        let first = *first;
        let (state, is_scan) = match &self.purpose {
            PassPurpose::Change(state, _) => (state.latest(), false),
            PassPurpose::Scan(state) => (state.clone(), true),
        };
        let batch = self.frames.batch(&state, (piece, first), is_scan, &mut self.workspace.small_allowance(PURPOSE));
        if let Ok(batch) = batch {
            return Some(self.apply(batch));
        }
        // A neighbourhood has wide rows, or lies among very many deleted ones.
        let frames = Arc::clone(&self.frames);
        let piece = piece.clone();
        self.offloaded = Some(self.workspace.offload(move |workspace| {
            let batch = frames.batch(&state, (&piece, first), is_scan, &mut workspace.allowance(PURPOSE));
            batch.expect("offloaded work is never refused")
        }));
        Some(Chunk::empty(&[]))
    }
}

impl SlidingPass {
    /// Goes on to the next piece, and says whether there was one. Its changes may all have cancelled.
    fn read_piece(&mut self) -> bool {
        let Some(rows) = self.unread.next() else {
            self.piece = None;
            return false;
        };
        self.piece = Some((by_key(&self.frames.format, &rows), 0)).filter(|(piece, _)| !piece.is_empty());
        true
    }

    /// Applies the changes that a `batch` took, and returns the output that is settled.
    fn apply(&mut self, SlidingBatch { taken, output, is_net, unsettled_from }: SlidingBatch) -> Chunk {
        let (piece, first) = self.piece.as_mut().expect("a batch is part of a piece");
        *first = taken.end;
        if let PassPurpose::Change(state, time) = &self.purpose {
            let changes = state.format().as_sorted(piece.rows.slice(taken));
            self.frames.gaps.lock().note(state.format(), &changes.rows);
            state.insert(*time, &changes);
        }
        let has_more = *first < piece.rows.len() || self.read_piece();
        if let PassPurpose::Scan(_) = self.purpose {
            return output;
        }
        let output = match self.held_back.take().filter(|rows| !rows.is_empty()) {
            None if is_net => output,
            held_back => Chunk::concat(&Vec::from_iter(held_back.into_iter().chain([output]))).consolidate(),
        };
        if !has_more {
            return output;
        }
        let format = &self.frames.format;
        let [keys, rows] = [format.key_terms(), &format.order].map(|by| RowOrder::new(&output, &unsettled_from, by));
        let is_unsettled = |row: usize| keys.equal(row, 0) && rows.compare(row, 0).is_ge();
        self.held_back = Some(output.filter(is_unsettled));
        output.filter(|row| !is_unsettled(row))
    }
}

impl SlidingFrames {
    fn new(framing: &Framing, format: &Arc<StateFormat>, workspace: &Workspace) -> Arc<Self> {
        let reach = framing.reach().expect("the frames are short");
        let gaps = Mutex::new(KnownGaps::new(workspace.budget()));
        Arc::new(Self { framing: framing.clone(), reach, format: Arc::clone(format), gaps })
    }

    fn pass(self: &Arc<Self>, purpose: PassPurpose, rows: Pieces, workspace: &Workspace) -> Pieces {
        in_bounded_pieces(SlidingPass {
            frames: Arc::clone(self),
            workspace: workspace.clone(),
            purpose,
            unread: Box::new(rows.fuse()),
            piece: None,
            offloaded: None,
            held_back: None,
        })
    }

    /// Computes the output for some of the `rows`, from the `first` on.
    fn batch(
        &self,
        state: &Snapshot,
        (rows, first): (&Groups, usize),
        is_scan: bool,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<SlidingBatch, BatchTooLarge> {
        // A change is in the frames of rows on either side, whose frames in turn reach further.
        let reach = [self.reach.iter().sum::<usize>() as Diff; 2];
        // Each call has its own copy of what it picks. What is taken for the rows covers a few calls.
        let weight = allowance.piece_weight() / self.framing.calls.len().div_ceil(STRING_COPIES);
        let request = NeighbourRequest { changes: rows, first, reach, are_disjoint: false, weight };
        let near = read_neighbourhoods(state, &request, &mut self.gaps.lock(), allowance)?;

        let mut listing = ListedCopies::default();
        let stored = near.rows.diffs();
        for range in &near.ranges {
            if is_scan {
                let is_wanted = |row: usize| Diff::from(near.changes[row] != 0);
                listing.push(self.reach, range.clone().map(|row| (row, stored[row], is_wanted(row))));
            } else {
                let changed = |row: usize| diffs::add(stored[row], near.changes[row]);
                listing.push(self.reach, range.clone().map(|row| (row, stored[row], -1)));
                listing.push(self.reach, range.clone().map(|row| (row, changed(row), 1)));
            }
        }
        let is_single = |(&copies, &change): (&Diff, &Diff)| matches!((copies, change), (0, 0 | 1) | (1, 0 | -1));
        let is_net = !is_scan && stored.iter().zip(&near.changes).all(is_single);
        let pairs = is_net.then(|| listing.pairs(near.rows.len()));
        let output = self.evaluate(&near.rows, listing, allowance)?;
        let output = match pairs {
            Some(pairs) => without_unchanged(&output, near.rows.width(), &pairs),
            None if is_scan => output.filter(|row| output.diffs()[row] != 0),
            None => output,
        };
        Ok(SlidingBatch { output, is_net, unsettled_from: self.unsettled_from(&near), taken: near.taken })
    }

    /// The listed `rows`, each followed by the values of the functions.
    fn evaluate(
        &self,
        rows: &Chunk,
        ListedCopies { picks, diffs, lists }: ListedCopies,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Chunk, BatchTooLarge> {
        let listed = Chunk::new(rows.gather_columns(&picks), diffs);
        let mut frames = Vec::with_capacity(listed.len());
        let mut columns = listed.columns().to_vec();
        let mut value_bytes = 0;
        for call in &self.framing.calls {
            let (Edge::Rows(start), Edge::Rows(end)) = (call.start, call.end) else { unreachable!("frames are short") };
            frames.clear();
            for list in &lists {
                let moved = |row: usize, by: i64| row.saturating_add_signed(by as isize).clamp(list.start, list.end);
                frames.extend(list.clone().map(|row| moved(row, start)..moved(row, start.max(end + 1))));
            }
            let values = folds::fold(call.fold, &listed, &[], frames.iter().map(|frame| (frame.clone(), None)));
            value_bytes += values.heap_bytes();
            allowance.take(value_bytes.saturating_sub(allowance.taken_bytes))?;
            columns.push(values);
        }
        Ok(listed.with_columns(columns))
    }

    /// The first of the rows whose frames, after the changes, reach beyond the last change.
    fn unsettled_from(&self, near: &Neighbourhoods) -> Chunk {
        let range = near.ranges.last().expect("a batch has a change");
        let mut row = range.clone().rfind(|&row| near.changes[row] != 0).expect("a neighbourhood has a change");
        let mut copies: Diff = 0;
        while row > range.start && copies < self.reach[1] as Diff {
            row -= 1;
            copies = copies.saturating_add(near.rows.diffs()[row] + near.changes[row]);
        }
        near.rows.slice(row..row + 1)
    }
}

/// Removes from `output` those `pairs` of places that agree in the columns from `first_value` on.
fn without_unchanged(output: &Chunk, first_value: usize, pairs: &[[usize; 2]]) -> Chunk {
    let values = RowOrder::by_columns(output, output, first_value..output.width());
    let mut is_kept = vec![true; output.len()];
    for &[before, after] in pairs.iter().filter(|&&[before, after]| values.equal(before, after)) {
        is_kept[before] = false;
        is_kept[after] = false;
    }
    output.filter(|place| is_kept[place])
}

/// Lists of rows, in which each copy of a row has a place of its own as far as a frame could tell.
#[derive(Default)]
struct ListedCopies {
    picks: Vec<u32>,
    /// The diff of each place in the output.
    diffs: Vec<Diff>,
    /// The places of each list.
    lists: Vec<Range<usize>>,
}

impl ListedCopies {
    /// The two places of each of so many `rows` that is listed twice.
    fn pairs(&self, rows: usize) -> Vec<[usize; 2]> {
        let mut earlier = vec![None; rows];
        let pair = |(place, &row): (usize, &u32)| Some([earlier[row as usize].replace(place)?, place]);
        self.picks.iter().enumerate().filter_map(pair).collect()
    }

    /// Adds a list of `rows`, each given by its position, its number of copies, and the sign of its output.
    ///
    /// Of a row with many copies, all but the first and the last few have only each other in their frames. One place
    /// stands for all of those, so that a row costs little however many copies it has.
    #[inline]
    fn push(&mut self, [before, after]: [usize; 2], rows: impl Iterator<Item = (usize, Diff, Diff)>) {
        let start = self.picks.len();
        for (row, copies, sign) in rows {
            let places = copies.min((before + after + 1) as Diff);
            for place in 0..places {
                self.picks.push(row as u32);
                self.diffs.push(if place == before as Diff { sign * (copies - places + 1) } else { sign });
            }
        }
        self.lists.push(start..self.picks.len());
    }
}
