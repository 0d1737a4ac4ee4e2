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
//!
//! Frames of a few rows need none of this, and have an operator of their own (`sliding`). Otherwise a time's changes are
//! sorted, and short stretches are revised many at once (`near`).
//!
//! Each group that is left is swept once from its first change onwards. A stretch that has
//! grown long is *cut*: the rows up to the cut are revised, and the next piece goes on from there. So a group of any size
//! takes bounded memory, unless single frames are large. A stretch with such frames is revised on another thread, and
//! the revision is applied in pieces.

mod folds;
mod near;
mod sliding;
#[cfg(test)]
mod stream_tests;
mod stretch;
#[cfg(test)]
mod tests;
mod whole;

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Edge, Expiry, Fold, Framed, Framing};
use deltaflow_model::{Chunk, CommitTime, Layout, NARROW_ROW_BYTES, RowOrder, ranges_within};
use deltaflow_state::{
    Arrangement, Groups, KnownGaps, NeighbourRequest, Neighbourhoods, RowMark, Snapshot, StateFormat,
};

use self::near::{FIRST_NEAR_REACH, MAX_NEAR_REACH, NearRound};
use self::stretch::Stretch;
pub(super) use self::whole::evaluate;
use super::join::by_key;
use super::sort_buffer::SortBuffer;
use super::workspace::{BatchTooLarge, Offloaded, PieceAllowance, STRING_COPIES, Workspace, halves};
use super::{Intake, PhysicalOperator, Pieces, first_input, in_bounded_pieces, one};
use crate::PIECE_WEIGHT;

/// What the operator reserves memory for.
const PURPOSE: &str = "the rows in the frames of a window function, with repeated rows listed separately,";
/// How many updates are first read on each side of a change.
const FIRST_REACH: usize = 8;
/// Reading one stretch costs about as much as recomputing this many rows in a batch.
const ROWS_PER_STRETCH: usize = 48;
/// The same cost, as the memory that those rows would be charged.
const STRETCH_BYTES: usize = 16 << 10;

/// The two columns that the state has between a row and its function values: which copy of the row it is, and two bits
/// that say whether it is the first and the last of its group. Without the bits, finding a group's end would mean
/// reading past expired rows that have not been compacted yet.
const BOOKKEEPING: [Layout; 2] = [Layout::Word; 2];
/// The bits that mark the first and the last row of a group.
const IS_END: [i64; 2] = [1, 2];

struct WindowOperator {
    windows: Rc<Windows>,
    /// The rows, with the values of the functions.
    state: Arrangement,
    gaps: Rc<RefCell<KnownGaps>>,
    /// The changes at the current time.
    changes: SortBuffer,
}

/// The functions. They read snapshots of the state and never change it, so any thread can compute them.
struct Windows {
    framing: Framing,
    input: Arc<StateFormat>,
    workspace: Workspace,
}

/// The work for one time, which is done as the output is read.
struct Sweep {
    windows: Rc<Windows>,
    state: Arrangement,
    gaps: Rc<RefCell<KnownGaps>>,
    time: CommitTime,
    /// The changes that have not been looked at yet, in ascending pieces.
    unread: Pieces,
    /// Whether there may be several such pieces, so that a group's changes may go on in the next.
    has_several_pieces: bool,
    /// The rest of a piece whose first group belonged to the piece before.
    leftover: Option<Chunk>,
    /// The changes of the last piece that are being tried in short stretches.
    near: Option<NearRound>,
    /// The batches of groups of the last piece that are to be recomputed whole, with the next one last.
    small_groups: Vec<Groups>,
    /// The other groups of the last piece.
    large_groups: VecDeque<GroupSweep>,
    /// A group that another thread is revising, and the revision that it will give.
    offloaded: Option<Offloaded<(GroupSweep, Chunk)>>,
    /// The rest of that revision, which must be applied before the state is read again.
    unapplied: Pieces,
}

/// The progress through one group.
struct GroupSweep {
    /// One row of the group.
    key: Groups,
    /// The changes that have yet to be applied, sorted. After a cut, they begin with the cut row and a diff of zero.
    changes: Chunk,
    /// Whether more of the group's changes may be unread.
    is_open: bool,
    /// How many updates to read before and after the first change.
    reach: [usize; 2],
    /// The weight of the changes to gather before going on. It is at least that of the last stretch, so that a group
    /// whose frames are large is not read again for every piece of its changes.
    wanted_weight: usize,
}

pub(super) fn format(output: &[Layout], framing: &Framing, expiry: Option<Expiry>) -> StateFormat {
    let input = &output[..output.len() - framing.calls.len()];
    match framing.reach() {
        Some(_) => StateFormat::ordered(input, &framing.group, &framing.order).expiring(expiry),
        None => format_with_values(output, framing),
    }
}

pub(super) fn operator(framing: &Framing, state: &Arrangement, workspace: Workspace) -> Box<dyn PhysicalOperator> {
    match framing.reach() {
        Some(_) => Box::new(sliding::SlidingOperator::new(framing, state, workspace)),
        None => Box::new(WindowOperator::new(framing, state, workspace)),
    }
}

/// The output for the `scanned` rows of an operator's `state`.
pub(super) fn content(framing: &Framing, state: Snapshot, scanned: Pieces, workspace: &Workspace) -> Pieces {
    let calls = framing.calls.len();
    match framing.reach() {
        Some(_) => sliding::content(framing, state, scanned, workspace),
        None => Box::new(scanned.map(move |rows| output(&rows, calls))),
    }
}

fn format_with_values(output: &[Layout], framing: &Framing) -> StateFormat {
    let (input, values) = output.split_at(output.len() - framing.calls.len());
    StateFormat::ordered(&[input, &BOOKKEEPING, values].concat(), &framing.group, &framing.order)
}

/// Drops the bookkeeping columns from rows of the state.
pub(super) fn output(state: &Chunk, calls: usize) -> Chunk {
    let values = state.width() - calls;
    state.project((0..values - BOOKKEEPING.len()).chain(values..state.width()))
}

impl WindowOperator {
    fn new(framing: &Framing, state: &Arrangement, workspace: Workspace) -> Self {
        let layouts = &state.format().layouts;
        let input = &layouts[..layouts.len() - BOOKKEEPING.len() - framing.calls.len()];
        let input = Arc::new(StateFormat::ordered(input, &framing.group, &framing.order));
        let changes = SortBuffer::new(&input, &workspace);
        let gaps = Rc::new(RefCell::new(KnownGaps::new(workspace.budget())));
        let windows = Rc::new(Windows { framing: framing.clone(), input, workspace });
        Self { windows, state: state.clone(), gaps, changes }
    }
}

impl PhysicalOperator for WindowOperator {
    fn stage(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.changes.push(first_input(&changes));
        self.changes.merging()
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.changes.push(first_input(&changes));
        let has_several_pieces = self.changes.has_spilled();
        // A stored piece is weighed with each long string once, but a stretch is charged for every row that has it.
        let input = Arc::clone(&self.windows.input);
        let piece_weight = self.windows.workspace.piece_weight();
        let unread = self.changes.drain().flat_map(move |piece| -> Pieces {
            match has_several_pieces && piece.weight() > 4 * piece_weight {
                true => Box::new(input.sort(&piece).rows.pieces(piece_weight)),
                false => one(piece),
            }
        });
        in_bounded_pieces(Sweep {
            windows: Rc::clone(&self.windows),
            state: self.state.clone(),
            gaps: Rc::clone(&self.gaps),
            time,
            has_several_pieces,
            unread: Box::new(unread),
            leftover: None,
            near: None,
            small_groups: Vec::new(),
            large_groups: VecDeque::new(),
            offloaded: None,
            unapplied: Box::new(std::iter::empty()),
        })
    }

    /// If each part of a time were applied alone, it would emit running totals that the next part retracts.
    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }
}

impl Iterator for Sweep {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        if let Some(offloaded) = &self.offloaded {
            if let Some((group, revision)) = offloaded.poll() {
                self.offloaded = None;
                self.unapplied = Box::new(revision.pieces(PIECE_WEIGHT));
                self.put_back(group);
            }
            return Some(Chunk::empty(&[]));
        }
        if let Some(revision) = self.unapplied.next() {
            return Some(self.apply(&revision));
        }
        if let Some(round) = self.near.take() {
            return Some(self.revise_near_changes(round));
        }
        if let Some(batch) = self.small_groups.pop() {
            return Some(self.revise_small_groups(batch));
        }
        if self.large_groups.iter().any(|group| !group.needs_changes()) {
            return Some(self.revise_large_groups());
        }
        // The only group that may be left is the open one.
        let piece = self.leftover.take().or_else(|| self.unread.next());
        match (self.large_groups.front_mut(), piece) {
            (None, piece) => self.divide(&piece?),
            (Some(open), None) => open.is_open = false,
            (Some(open), Some(piece)) => self.leftover = open.extend(&self.windows.input, &piece),
        }
        Some(Chunk::empty(&[]))
    }
}

impl Sweep {
    /// Begins on a piece of the changes. Its last group is swept if it may go on in the next piece.
    fn divide(&mut self, piece: &Chunk) {
        let Windows { framing, input, workspace } = &*self.windows;
        let changes = by_key(input, piece);
        let mut closed = changes.rows.clone();
        if let Some(last) = changes.len().checked_sub(1).filter(|_| self.has_several_pieces) {
            self.large_groups.push_back(GroupSweep::new(&changes, last, true, workspace));
            closed = closed.slice(0..changes.rows_of(last).start);
        }
        match framing.calls.iter().any(needs_whole_group) {
            _ if closed.is_empty() => {}
            true => self.divide_by_size(closed),
            false => self.near = Some(NearRound::new(self.state.format(), &closed, [FIRST_NEAR_REACH; 2])),
        }
    }

    /// Revises one batch of a `round`. What is left at its end is tried with a longer reach, or else a group at a time.
    fn revise_near_changes(&mut self, mut round: NearRound) -> Chunk {
        let windows = Rc::clone(&self.windows);
        let mut allowance = windows.workspace.small_allowance(PURPOSE);
        let revision = round.revise_batch(&windows, &self.state.latest(), &mut self.gaps.borrow_mut(), &mut allowance);
        if revision.is_ok() && !round.is_over() {
            self.near = Some(round);
        } else {
            let (changes, reach) = round.remainder(windows.input.layouts.len());
            match revision.is_ok() && reach.iter().all(|&rows| rows <= MAX_NEAR_REACH) {
                _ if changes.is_empty() => {}
                true => self.near = Some(NearRound::new(self.state.format(), &changes, reach)),
                false => self.divide_by_size(changes),
            }
        }
        revision.map_or_else(|BatchTooLarge| Chunk::empty(&[]), |revision| self.apply(&revision))
    }

    /// Divides some sorted `changes` between the small and the large groups.
    fn divide_by_size(&mut self, changes: Chunk) {
        let Windows { input, workspace, .. } = &*self.windows;
        let changes = input.groups(input.as_sorted(changes));
        let mut small = Vec::new();
        for (group, size) in self.state.latest().updates(&changes).into_iter().enumerate() {
            let rows = changes.rows_of(group);
            // Groups that are small compared with their changes are recomputed whole, many at once.
            if size <= (ROWS_PER_STRETCH * rows.len()).min(4 * workspace.piece_weight()) {
                small.extend(rows.map(|row| row as u32));
                continue;
            }
            self.large_groups.push_back(GroupSweep::new(&changes, group, false, workspace));
        }
        self.small_groups.push(input.groups(input.as_sorted(changes.rows.gather(&small))));
    }

    /// Recomputes a `batch` of groups whole if it is small enough, and otherwise divides it.
    fn revise_small_groups(&mut self, batch: Groups) -> Chunk {
        let Windows { input, workspace, .. } = &*self.windows;
        match self.windows.revise_wholly(&self.state.latest(), &batch, &mut workspace.small_allowance(PURPOSE)) {
            Ok(revision) => return self.apply(&revision),
            Err(BatchTooLarge) if batch.len() > 1 => self.small_groups.extend(halves(input, &batch)),
            // The group has few rows, but they are wide or have many copies.
            Err(BatchTooLarge) => self.large_groups.push_back(GroupSweep::new(&batch, 0, false, workspace)),
        }
        Chunk::empty(&[])
    }

    /// Revises one stretch in each of as many large groups as make a piece.
    fn revise_large_groups(&mut self) -> Chunk {
        let windows = Rc::clone(&self.windows);
        let state = self.state.latest();
        let mut allowance = windows.workspace.small_allowance(PURPOSE);
        let mut revisions = vec![Chunk::empty(&state.format().layouts)];
        let mut spent_bytes = 0;
        // A group comes once at most, since its next stretch must be read from the state that this one leaves.
        for _ in 0..self.large_groups.len() {
            let mut group = self.large_groups.pop_front().expect("the groups were counted");
            if !group.needs_changes() && !group.changes.is_empty() {
                let Ok(revision) = windows.revise_near(&state, &mut group, &mut allowance) else {
                    self.offload(state, group);
                    break;
                };
                revisions.push(revision);
                spent_bytes += allowance.taken_bytes + STRETCH_BYTES;
            }
            self.put_back(group);
            if spent_bytes >= windows.workspace.batch_bytes() / 2 {
                break;
            }
        }
        self.apply(&Chunk::concat(&revisions))
    }

    /// Has another thread revise the next stretch of a `group`, however long it is.
    fn offload(&mut self, state: Snapshot, mut group: GroupSweep) {
        let framing = self.windows.framing.clone();
        let input = Arc::clone(&self.windows.input);
        self.offloaded = Some(self.windows.workspace.offload(move |workspace| {
            let windows = Windows { framing, input, workspace };
            let mut allowance = windows.workspace.allowance(PURPOSE);
            let revision = windows.revise_near(&state, &mut group, &mut allowance);
            // Sorting cancels the rows that have not changed, and puts each new row in the piece of the old one.
            let revision = state.format().sort(&revision.expect("the allowance is not divisible"));
            (group, revision.rows)
        }));
    }

    /// Keeps a `group` for another turn, unless it is finished.
    fn put_back(&mut self, group: GroupSweep) {
        if group.is_open || !group.changes.is_empty() {
            self.large_groups.push_back(group);
        }
    }

    /// Applies `revision` to the state, and returns the changes to the output.
    fn apply(&self, revision: &Chunk) -> Chunk {
        let revision = self.state.apply(self.time, revision);
        self.gaps.borrow_mut().note(self.state.format(), &revision);
        output(&revision, self.windows.framing.calls.len()).consolidate()
    }
}

impl GroupSweep {
    /// Begins on one `group` of `changes`.
    fn new(changes: &Groups, group: usize, is_open: bool, workspace: &Workspace) -> Self {
        Self {
            key: changes.select(&[group as u32]),
            changes: changes.rows.slice(changes.rows_of(group)),
            is_open,
            reach: [FIRST_REACH; 2],
            wanted_weight: workspace.piece_weight(),
        }
    }

    fn needs_changes(&self) -> bool {
        self.is_open && self.changes.weight() < self.wanted_weight
    }

    /// Takes this group's changes from the next `piece`. Returns the changes to later groups, if there are any.
    fn extend(&mut self, format: &StateFormat, piece: &Chunk) -> Option<Chunk> {
        let piece = format.sort(piece).rows;
        let keys = RowOrder::new(&piece, &self.key.rows, format.key_terms());
        let own = (0..piece.len()).take_while(|&row| keys.equal(row, 0)).count();
        self.changes.append(&piece.slice(0..own));
        self.is_open = own == piece.len();
        (!self.is_open).then(|| piece.slice(own..piece.len()))
    }
}

impl Windows {
    /// Recomputes every group that `changes` touch, and returns the changes to the state.
    fn revise_wholly(
        &self,
        state: &Snapshot,
        changes: &Groups,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Chunk, BatchTooLarge> {
        let old = allowance.lookup(state, changes)?.rows;
        let stretch = self.changed(&old, &changes.rows, [false; 2], allowance)?;
        Ok(Chunk::concat(&[old.negate(), stretch.state(0..stretch.len(), None)]))
    }

    /// Consumes the first few of a group's changes, and returns the changes that they cause to the state.
    ///
    /// Each call copies the strings that it picks. If that could take much of the working memory, the later changes are
    /// held back, as if they were still unread.
    fn revise_near(
        &self,
        state: &Snapshot,
        group: &mut GroupSweep,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Chunk, BatchTooLarge> {
        let calls = &self.framing.calls;
        let changes = group.changes.clone();
        let picked = changes.project(calls.iter().filter_map(|call| folds::picked_column(call.fold)));
        let room_bytes = self.workspace.limit_bytes() / 2;
        let fitting = match picked.long_string_bytes() <= room_bytes || calls.iter().any(needs_whole_group) {
            true => changes.len(),
            // The first row may be a cut, with which alone the sweep would stand still.
            false => ranges_within(room_bytes, picked.long_string_bytes_by_row())[0].end.max(2),
        };
        if fitting >= changes.len() {
            return self.revise_first_stretch(state, group, allowance);
        }
        let was_open = std::mem::replace(&mut group.is_open, true);
        group.changes = changes.slice(0..fitting);
        let outcome = self.revise_first_stretch(state, group, allowance);
        group.changes.append(&changes.slice(fitting..changes.len()));
        group.is_open = was_open;
        outcome
    }

    /// Does [`Self::revise_near`] with no changes held back.
    fn revise_first_stretch(
        &self,
        state: &Snapshot,
        group: &mut GroupSweep,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Chunk, BatchTooLarge> {
        let key = state.mark_of(&group.key, 0);
        let width = self.input.layouts.len();
        let changes = group.changes.clone();
        let first = RowMark::in_group(&self.input, &group.key, 0, &changes, 0, width);
        if self.framing.calls.iter().any(needs_whole_group) {
            group.reach = [usize::MAX; 2];
        }
        // Read around the first change, and read further on whichever side proves too short.
        let mut origins = [first.clone(), first];
        loop {
            allowance.taken_bytes = 0;
            let bounds = state.bounds_around(&key, origins.each_ref(), width, group.reach);
            let [start, end] = bounds.each_ref().map(|bound| bound.as_ref().unwrap_or(&key));
            let pieces = state.between(start, end);
            let old = allowance.gather(state.format(), pieces)?;
            let has_end = |side: usize| old.column(width + 1).words().iter().any(|bits| bits & IS_END[side] != 0);
            let is_truncated = [0, 1].map(|side| bounds[side].is_some() && !has_end(side));
            let order = RowOrder::new(&changes, &old, &self.input.order);
            let is_within =
                |&row: &usize| !is_truncated[1] || !old.is_empty() && order.compare(row, old.len() - 1).is_le();
            let taken = changes.slice(0..(0..changes.len()).take_while(is_within).count());
            group.wanted_weight = old.weight().max(self.workspace.piece_weight());

            let outcome = match taken.is_empty() {
                true => Err(1),
                false => {
                    self.revise_stretch(&self.changed(&old, &taken, is_truncated, allowance)?, &old, &taken, group)
                }
            };
            match outcome {
                Ok(revision) => return Ok(revision),
                // A reach that grew until it had passed many deleted rows would bring as many live ones beyond them.
                Err(side)
                    if let Some(bound) = &bounds[side]
                        && let Some(origin) =
                            state.past_deleted_rows(&key, bound, width, side, |updates| allowance.read(updates))? =>
                {
                    origins[side] = origin
                }
                // A short read costs little more than its searches, so it grows faster than a long one.
                Err(side) if old.len() < self.workspace.piece_weight() => {
                    group.reach[side] = group.reach[side].saturating_mul(4)
                }
                Err(side) => group.reach[side] = group.reach[side].saturating_mul(2),
            }
        }
    }

    /// Revises all or the beginning of a `stretch`, which is the `old` rows with some of the group's changes `taken`
    /// in, and leaves in `group` what remains to be done. The error is the side on which the stretch is too short.
    fn revise_stretch(
        &self,
        stretch: &Stretch<'_>,
        old: &Chunk,
        taken: &Chunk,
        group: &mut GroupSweep,
    ) -> Result<Chunk, usize> {
        let changes = group.changes.clone();
        // Unread changes may lie within the stretch, and then it should not be revised beyond those that were read.
        let is_cut_short = group.is_open && taken.len() == changes.len();
        match stretch.revision(old, taken) {
            Ok(revision) => {
                group.changes = changes.slice(taken.len()..changes.len());
                group.reach = [FIRST_REACH; 2];
                return Ok(revision);
            }
            Err(1) if is_cut_short || old.weight() >= self.workspace.piece_weight() => {}
            Err(side) => return Err(side),
        }

        // The cut must come before the last row that was read.
        let last_taken = taken.slice(taken.len() - 1..taken.len());
        let cut = if is_cut_short && stretch.count_before(old, &last_taken, 0, Ordering::is_le) < old.len() {
            last_taken
        } else {
            // Unless half of what was read is new ground, reading further is the cheaper way on.
            let passed = stretch.count_before(old, taken, 0, Ordering::is_le);
            let end = stretch.count_before(old, old, old.len() - 1, Ordering::is_lt);
            if 2 * end.saturating_sub(passed) < old.len() {
                return Err(1);
            }
            old.slice(end - 1..end)
        };
        let revision = stretch.revision_through(old, taken, &cut)?;
        let applied = stretch.count_before(taken, &cut, 0, Ordering::is_le);
        let cut = cut.project(0..changes.width()).with_diffs(vec![0]);
        group.changes = Chunk::concat(&[cut, changes.slice(applied..changes.len())]);
        // The cut row alone must not be enough to go on with, or the sweep would stand still.
        group.wanted_weight = group.wanted_weight.max(group.changes.slice(0..1).weight() + 1);
        Ok(revision)
    }

    /// The stretch that results from applying `changes` to the `old` rows of the state.
    fn changed(
        &self,
        old: &Chunk,
        changes: &Chunk,
        is_truncated: [bool; 2],
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Stretch<'_>, BatchTooLarge> {
        allowance.take_rows(changes)?;
        allowance.take_repeats(changes)?;
        let rows = Chunk::concat(&[old.project(0..changes.width()), changes.clone()]);
        let stretch = Stretch::new(&self.framing, &self.input, &by_key(&self.input, &rows), is_truncated);
        stretch.take_picked_strings(allowance)?;
        Ok(stretch)
    }
}

/// Reads the neighbourhoods of a `request`, within an `allowance`.
fn read_neighbourhoods(
    state: &Snapshot,
    request: &NeighbourRequest<'_>,
    gaps: &mut KnownGaps,
    allowance: &mut PieceAllowance<'_>,
) -> Result<Neighbourhoods, BatchTooLarge> {
    state.neighbourhoods(request, gaps, |weight, is_unpacked| match is_unpacked {
        true => allowance.take(weight * NARROW_ROW_BYTES * STRING_COPIES),
        false => allowance.read(weight),
    })
}

/// Whether the function's value cannot be computed from nearby rows and their stored values.
fn needs_whole_group(call: &Framed) -> bool {
    call.end == Edge::Unbounded || call.start == Edge::Unbounded && matches!(call.fold, Fold::Nth { index: 1.., .. })
}
