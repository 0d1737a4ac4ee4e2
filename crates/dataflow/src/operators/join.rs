//! Joins two arrangements, keeping nothing of its own.
//!
//! At each time the output changes by `Δleft ⋈ right as it is now` plus `left as it was ⋈ Δright`, which counts each
//! pair once. However many rows a change meets, they are found and emitted a piece at a time.

use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, Diff};
use deltaflow_plan::JoinKind;

use super::{Operator, Pace, Pieces, one};
use crate::PIECE_ROWS;
use crate::arrangement::{Format, Found, Groups, Picks, Reader, Snapshot};

pub(super) struct Join {
    pub(super) left: Reader,
    pub(super) right: Reader,
    pub(super) kind: JoinKind,
}

#[derive(Clone, Copy)]
pub(super) enum Side {
    Left,
    Right,
}

impl Operator for Join {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let [left, right]: [Vec<Chunk>; 2] = changes.try_into().expect("a join has two inputs");
        let (left_then, right_now, kind) = (self.left.before(time), self.right.before(time.next()), self.kind);
        // A node that a join can read emits its changes just as it inserts them.
        let grouped = |side: &Snapshot| {
            let format = Arc::clone(side.format());
            move |rows| format.groups(format.as_sorted(rows))
        };
        let (left, right) = (left.into_iter().map(grouped(&left_then)), right.into_iter().map(grouped(&right_now)));
        let from_left = left.flat_map(move |changes| left_changed(changes, right_now.clone(), kind));
        let from_right = right.flat_map(move |changes| right_changed(changes, left_then.clone(), kind));
        Box::new(from_left.chain(from_right))
    }

    fn pace(&self) -> Pace {
        Pace::WholeTimes
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.left.advance_to(frontier);
        self.right.advance_to(frontier);
    }
}

pub(super) fn content(left: &Snapshot, right: Snapshot, kind: JoinKind) -> Pieces {
    let format = Arc::clone(left.format());
    Box::new(left.scan().flat_map(move |rows| left_changed(by_key(&format, &rows), right.clone(), kind)))
}

pub(super) fn by_key(format: &Format, rows: &Chunk) -> Groups {
    format.groups(format.sort(rows))
}

fn left_changed(changes: Groups, right: Snapshot, kind: JoinKind) -> Pieces {
    if kind == JoinKind::Inner {
        return pair_up(changes, Side::Left, right);
    }
    let mut kept = Picks::with_capacity(changes.rows.len());
    for (group, matches) in right.count(&changes).into_iter().enumerate() {
        if (matches > 0) == (kind == JoinKind::Semi) {
            changes.rows_of(group).for_each(|row| kept.push(row, changes.rows.diffs()[row]));
        }
    }
    one(kept.gather(&changes.rows))
}

fn right_changed(changes: Groups, left: Snapshot, kind: JoinKind) -> Pieces {
    let sign = match kind {
        JoinKind::Inner => return pair_up(changes, Side::Right, left),
        JoinKind::Semi => 1,
        JoinKind::Anti => -1,
    };
    // Only whether a key is there matters, so a row that replaces another changes nothing.
    let mut flips = Picks::with_capacity(changes.len());
    for rows in (0..changes.len()).map(|group| changes.rows_of(group)) {
        flips.push(rows.start, sign * changes.rows.diffs()[rows].iter().sum::<Diff>());
    }
    let keys = flips.gather(&changes.rows.project(changes.key.clone()));
    let by_all_columns = Format::new(&keys.layouts(), &(0..keys.width()).collect::<Vec<_>>(), &[]);
    let width = left.format().layouts.len();
    Box::new(pair_up(by_key(&by_all_columns, &keys), Side::Right, left).map(move |pairs| pairs.project(0..width)))
}

/// Each of the `changes` to one side, beside each row of the `other` with its key.
pub(super) fn pair_up(changes: Groups, side: Side, other: Snapshot) -> Pieces {
    let changes = Rc::new(changes);
    let pieces = other.lookup_in_pieces(Rc::clone(&changes));
    Box::new(pieces.flat_map(move |found| Pairs { changes: Rc::clone(&changes), side, found, next: Some((0, 0)) }))
}

/// Yields at least one piece, even an empty one, so that a long search for matches can't keep the worker.
struct Pairs {
    changes: Rc<Groups>,
    side: Side,
    found: Found,
    /// A row that was found, and how many of its group's changes it has been paired with.
    next: Option<(usize, usize)>,
}

impl Iterator for Pairs {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        let (mut next, mut paired) = self.next?;
        let capacity = PIECE_ROWS.min(2 * self.found.rows.len());
        let (mut changed, mut found) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        while let Some(&group) = self.found.groups.get(next).filter(|_| changed.len() < PIECE_ROWS) {
            let rows = self.changes.rows_of(group as usize);
            let end = rows.end.min(rows.start + paired + PIECE_ROWS);
            for row in rows.start + paired..end {
                changed.push(row as u32);
                found.push(next as u32);
            }
            (next, paired) = if end == rows.end { (next + 1, 0) } else { (next, end - rows.start) };
        }
        self.next = (next < self.found.rows.len()).then_some((next, paired));

        let (changed, found) = (self.changes.rows.gather(&changed), self.found.rows.gather(&found));
        let diffs = changed.diffs().iter().zip(found.diffs()).map(|(left, &right)| left.wrapping_mul(right)).collect();
        let columns = match self.side {
            Side::Left => [changed.columns(), found.columns()],
            Side::Right => [found.columns(), changed.columns()],
        };
        Some(Chunk::new(columns.concat(), diffs))
    }
}
