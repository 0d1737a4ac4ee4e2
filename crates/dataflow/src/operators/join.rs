//! Joins two arrangements, and keeps no state of its own.
//!
//! At each time it emits only pairs that exist before or after that time (`departures`). However many rows a change
//! matches, they are found and emitted one piece at a time.
//!
//! Columns that no consumer reads are left blank, and a row that changes only in those columns is not looked up at all.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::JoinKind;
use deltaflow_model::{Blanks, Chunk, Column, CommitTime, Diff, Layout, RowOrder, ValueRef, diffs};

use super::departures::{ChangingKeys, Departures};
use super::{Intake, PhysicalOperator, Pieces, in_bounded_pieces, one, piece_rows};
use crate::arrangement::{ArrangementReader, Found, Groups, MemoryBudget, Picks, RunFormat, Snapshot, Sorted};

pub(super) struct JoinOperator {
    left: ArrangementReader,
    right: ArrangementReader,
    kind: JoinKind,
    read: ColumnsRead,
    departures: Departures,
    /// How many chunks of changes the right input has had at the current time.
    right_chunks: usize,
}

#[derive(Clone, Copy)]
pub(super) enum JoinInput {
    Left,
    Right,
}

/// For the left and the right input, the ascending positions of the columns that are needed, including the key.
#[derive(Clone)]
pub(super) struct ColumnsRead([Rc<[usize]>; 2]);

impl JoinOperator {
    pub(super) fn new(
        left: ArrangementReader,
        right: ArrangementReader,
        kind: JoinKind,
        memory: &Arc<MemoryBudget>,
    ) -> Self {
        let read = ColumnsRead::all([left.format(), right.format()]);
        Self { left, right, kind, read, departures: Departures::new(memory), right_chunks: 0 }
    }

    /// Joins one part of the `changes` at `time`.
    fn take_part(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>, is_last: bool) -> Pieces {
        let [left, right]: [Vec<Chunk>; 2] = changes.try_into().expect("a join has two inputs");
        // A node that a join can read emits its changes exactly as it inserts them, so they are already sorted.
        let seen = |format: &RunFormat, side: JoinInput, chunks: Vec<Chunk>| {
            let read = &self.read.0[side as usize];
            Vec::from_iter(chunks.into_iter().map(|rows| without_unseen(format.as_sorted(rows), read)))
        };
        let left = seen(self.left.format(), JoinInput::Left, left);
        let right = seen(self.right.format(), JoinInput::Right, right);
        let left_before = self.left.before(time);
        let right_rows = [time, time.next()].map(|time| self.right.before(time));
        let keys = if is_last { ChangingKeys::of(&right) } else { ChangingKeys::Any };

        let mut left_work = Vec::new();
        for changes in left {
            let divided = self.departures.divide(changes, &left_before, &keys).into_iter().zip(right_rows.clone());
            left_work.extend(divided.filter_map(|(changes, right)| Some((self.left.format().groups(changes?), right))));
        }
        let kind = self.kind;
        let read = self.read.clone();
        let of_left =
            left_work.into_iter().flat_map(move |(changes, right)| left_changed(changes, right, kind, read.clone()));

        self.right_chunks += right.len();
        let is_divided = !is_last || self.right_chunks > 1;
        let staying = self.departures.staying(left_before);
        let read = self.read.clone();
        let of_right = right.into_iter().flat_map(move |changes| {
            let changes = right_rows[0].format().groups(changes);
            right_changed(changes, staying.clone(), kind, read.clone(), is_divided.then_some(&right_rows))
        });
        in_bounded_pieces(of_left.chain(of_right))
    }
}

impl ColumnsRead {
    pub(super) fn all(sides: [&RunFormat; 2]) -> Self {
        Self(sides.map(|side| (0..side.layouts.len()).collect()))
    }
}

impl PhysicalOperator for JoinOperator {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        Box::new(self.take_part(time, changes, false).chain(self.departures.merging()))
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let pieces = self.take_part(time, changes, true);
        self.departures.clear();
        self.right_chunks = 0;
        pieces
    }

    fn note_columns_read(&mut self, columns: &BTreeSet<usize>) {
        let of = |side: &RunFormat, first: usize| {
            let is_read = |column: &usize| side.key.contains(column) || columns.contains(&(first + column));
            (0..side.layouts.len()).filter(is_read).collect()
        };
        self.read = ColumnsRead([of(self.left.format(), 0), of(self.right.format(), self.left.format().layouts.len())]);
    }

    fn intake(&self) -> Intake {
        Intake::ByInput
    }

    fn release_inputs(&mut self) {
        self.left.detach();
        self.right.detach();
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.left.advance_to(frontier);
        self.right.advance_to(frontier);
    }
}

/// The whole result of joining the `left` rows, which are in this `format`, with a snapshot.
pub(super) fn content(format: Arc<RunFormat>, left: Pieces, right: Snapshot, kind: JoinKind) -> Pieces {
    let read = ColumnsRead::all([&format, right.format()]);
    in_bounded_pieces(
        left.flat_map(move |rows| left_changed(by_key(&format, &rows), right.clone(), kind, read.clone())),
    )
}

/// Sorts `rows` and groups them by the key of `format`.
pub(super) fn by_key(format: &RunFormat, rows: &Chunk) -> Groups {
    format.groups(format.sort(rows))
}

/// Drops each adjacent retraction and insertion that agree in all the columns that are `read`, since they would cancel.
fn without_unseen(changes: Sorted, read: &[usize]) -> Sorted {
    let Sorted { ranks, rows } = &changes;
    let diffs = changes.rows.diffs();
    if read.len() == rows.width() {
        return changes;
    }
    let order = RowOrder::by_columns(rows, rows, read.iter().rev().copied());
    let mut seen = Vec::new();
    let mut row = 0;
    while row < rows.len() {
        let next = row + 1;
        if next < rows.len() && ranks[row] == ranks[next] && diffs[row] == -diffs[next] && order.equal(row, next) {
            row += 2;
        } else {
            seen.push(row as u32);
            row += 1;
        }
    }
    if seen.len() == rows.len() { changes } else { changes.gather(&seen) }
}

/// The output changes that `changes` to the left input cause.
fn left_changed(changes: Groups, right: Snapshot, kind: JoinKind, read: ColumnsRead) -> Pieces {
    match kind {
        JoinKind::Inner => pair_up(changes, JoinInput::Left, right, read),
        JoinKind::Semi => one(rows_where(&changes, right.count(&changes).iter().map(|&matches| matches > 0))),
        JoinKind::Anti => one(rows_where(&changes, right.count(&changes).iter().map(|&matches| matches == 0))),
        JoinKind::Left => {
            // The lookup that finds the pairs also counts each key's matches, so the rows without one come last.
            let changes = Rc::new(changes);
            let format = Arc::clone(right.format());
            let counts = Rc::new(RefCell::new(vec![0; changes.len()]));
            let counting = Rc::clone(&counts);
            let found = right.lookup_in_pieces(Rc::clone(&changes), Rc::clone(&read.0[1])).inspect(move |found| {
                let counts = &mut *counting.borrow_mut();
                found.groups.iter().zip(found.rows.diffs()).for_each(|(&group, diff)| counts[group as usize] += diff);
            });
            Box::new(pairs_of(Rc::clone(&changes), JoinInput::Left, found, read).chain(std::iter::once_with(
                move || {
                    padded(&rows_where(&changes, counts.borrow().iter().map(|&matches| matches == 0)), &format.layouts)
                },
            )))
        }
    }
}

/// The rows of the groups that are `wanted`, which has an element for each group.
fn rows_where(changes: &Groups, wanted: impl Iterator<Item = bool>) -> Chunk {
    let groups = wanted.enumerate().filter(|&(_, is_wanted)| is_wanted);
    let kept = Vec::from_iter(groups.flat_map(|(group, _)| changes.rows_of(group)).map(|row| row as u32));
    if kept.len() == changes.rows.len() { changes.rows.clone() } else { changes.rows.gather(&kept) }
}

/// Appends to `rows` null columns of these `layouts`.
fn padded(rows: &Chunk, layouts: &[Layout]) -> Chunk {
    let [words, bytes] = [Layout::Word, Layout::Bytes].map(|layout| Column::repeat(layout, ValueRef::Null, rows.len()));
    let nulls = layouts.iter().map(|&layout| if layout == Layout::Word { &words } else { &bytes });
    rows.with_columns(rows.columns().iter().chain(nulls).cloned().collect())
}

/// The output changes that `changes` to the right input cause. If that input has other changes at the same time, `right`
/// is its rows before and after them all.
fn right_changed(
    changes: Groups,
    left: Snapshot,
    kind: JoinKind,
    read: ColumnsRead,
    right: Option<&[Snapshot; 2]>,
) -> Pieces {
    match kind {
        JoinKind::Inner => pair_up(changes, JoinInput::Right, left, read),
        JoinKind::Semi => newly_matched(&changes, left, 1, &read, right),
        JoinKind::Anti => newly_matched(&changes, left, -1, &read, right),
        JoinKind::Left => {
            let layouts = changes.rows.layouts();
            let unmatched =
                newly_matched(&changes, left.clone(), -1, &read, right).map(move |rows| padded(&rows, &layouts));
            Box::new(pair_up(changes, JoinInput::Right, left, read).chain(unmatched))
        }
    }
}

/// The `left` rows whose key `changes` add to the right input, with this `sign`, and those whose key they remove, with
/// the opposite one.
fn newly_matched(
    changes: &Groups,
    left: Snapshot,
    sign: Diff,
    read: &ColumnsRead,
    right: Option<&[Snapshot; 2]>,
) -> Pieces {
    // Only whether a key is there matters, so a row that replaces another changes nothing, even if the two come in
    // different chunks.
    let counts = right.map(|right| right.each_ref().map(|rows| rows.count(changes)));
    let may_flip = |&group: &usize| counts.as_ref().is_none_or(|[before, after]| before[group] != after[group]);
    let mut flips = Picks::with_capacity(changes.len());
    for rows in (0..changes.len()).filter(may_flip).map(|group| changes.rows_of(group)) {
        flips.push(rows.start, sign * diffs::sum(&changes.rows.diffs()[rows]));
    }
    let keys = flips.gather(&changes.rows.project(changes.key.clone()));
    let by_all_columns = RunFormat::new(&keys.layouts(), &(0..keys.width()).collect::<Vec<_>>(), &[]);
    let width = left.format().layouts.len();
    let read = ColumnsRead([Rc::clone(&read.0[0]), Rc::from([])]);
    Box::new(
        pair_up(by_key(&by_all_columns, &keys), JoinInput::Right, left, read).map(move |pairs| pairs.project(0..width)),
    )
}

/// Pairs each of the `changes` to one side with each row of the `other` side that has the same key.
pub(super) fn pair_up(changes: Groups, side: JoinInput, other: Snapshot, read: ColumnsRead) -> Pieces {
    let changes = Rc::new(changes);
    let pieces = other.lookup_in_pieces(Rc::clone(&changes), Rc::clone(&read.0[1 - side as usize]));
    pairs_of(changes, side, pieces, read)
}

/// Pairs the `changes` to one side with the rows that were `found` for them on the other.
fn pairs_of(
    changes: Rc<Groups>,
    side: JoinInput,
    found: impl Iterator<Item = Found> + 'static,
    read: ColumnsRead,
) -> Pieces {
    let pairs =
        move |found| Pairs { changes: Rc::clone(&changes), side, found, read: read.clone(), next: Some((0, 0)) };
    in_bounded_pieces(found.flat_map(pairs))
}

/// The pairs for one piece of a lookup. It yields at least one piece, even an empty one, so that the worker can turn to
/// other work during a long search without matches.
struct Pairs {
    changes: Rc<Groups>,
    side: JoinInput,
    found: Found,
    read: ColumnsRead,
    /// Where to resume: a row of `found`, and how many of its group's changes it has been paired with.
    next: Option<(usize, usize)>,
}

impl Iterator for Pairs {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        let (mut next, mut paired) = self.next?;
        let max_rows = piece_rows(self.changes.rows.fixed_row_bytes() + self.found.rows.fixed_row_bytes());
        let capacity = max_rows.min(2 * self.found.rows.len());
        let mut changed = Vec::with_capacity(capacity);
        let mut found = Vec::with_capacity(capacity);
        while let Some(&group) = self.found.groups.get(next).filter(|_| changed.len() < max_rows) {
            let rows = self.changes.rows_of(group as usize);
            let end = rows.end.min(rows.start + paired + max_rows);
            for row in rows.start + paired..end {
                changed.push(row as u32);
                found.push(next as u32);
            }
            (next, paired) = if end == rows.end { (next + 1, 0) } else { (next, end - rows.start) };
        }
        self.next = (next < self.found.rows.len()).then_some((next, paired));

        let changed = (&self.changes.rows, changed);
        let found = (&self.found.rows, found);
        let sides = match self.side {
            JoinInput::Left => [changed, found],
            JoinInput::Right => [found, changed],
        };
        let [left, right] = sides.each_ref().map(|(rows, at)| at.iter().map(|&row| rows.diffs()[row as usize]));
        let diffs: Vec<Diff> = left.zip(right).map(|(left, right)| diffs::multiply(left, right)).collect();
        let mut blanks = Blanks::new(diffs.len());
        let mut columns = Vec::with_capacity(sides[0].0.width() + sides[1].0.width());
        for ((rows, at), read) in sides.iter().zip(&self.read.0) {
            let layouts = rows.columns().iter().map(Column::layout);
            columns.extend(blanks.around(layouts, read, |column| rows.column(column).gather(at)));
        }
        Some(Chunk::new(columns, diffs))
    }
}
