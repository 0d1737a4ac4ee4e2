//! Gathers the rows of many short ranges of an arrangement, and unpacks them together.

use std::cmp::Ordering;
use std::ops::Range;

use deltaflow_model::{Chunk, Value, ValueRef};
use deltaflow_state::{Groups, RowWalk, Snapshot, WalkDirection, WalkedRow};

use super::MAX_LOOKUP_WEIGHT;
use crate::PIECE_WEIGHT;

/// A range that weighs more than this is left to a cursor, which costs about as much to set up as walking it does.
const MAX_RANGE_WEIGHT: usize = 128;

pub(super) struct RangeWalk<'a> {
    walk: RowWalk<'a>,
    /// The key's columns come first.
    keys: usize,
    group: Option<u32>,
    taken: Vec<WalkedRow<'a>>,
    /// The weight of the rows that have been passed, and one more for each search.
    passed_weight: usize,
}

impl<'a> RangeWalk<'a> {
    pub(super) fn new(state: &'a Snapshot, groups: &'a Groups) -> Self {
        Self { walk: state.walk(groups), keys: groups.key.len(), group: None, taken: Vec::new(), passed_weight: 0 }
    }

    /// Whether enough has been read for one piece of output.
    pub(super) fn has_piece(&self) -> bool {
        self.passed_weight >= PIECE_WEIGHT
    }

    pub(super) fn turn_to(&mut self, group: u32) {
        if self.group.replace(group) != Some(group) {
            self.walk.turn_to(group as usize);
        }
    }

    /// The least value from `first` on that follows the key in any row, even in one that has no copies.
    pub(super) fn least_from(&mut self, first: i64) -> Option<Value> {
        self.passed_weight += 1;
        self.walk.seek(1, |_| ValueRef::Word(first));
        Some(self.walk.step(WalkDirection::Forward)?.value(self.keys))
    }

    /// Takes the rows of a range that begins at about these `first` values after the key. `place` says whether a row is before
    /// the range, in it or after it. Returns their positions among all that have been taken, or `None` if they are too many.
    pub(super) fn take(&mut self, first: &[Value], place: impl Fn(&WalkedRow<'a>) -> Ordering) -> Option<Range<usize>> {
        let start = self.taken.len();
        self.passed_weight += 1;
        let max_weight = MAX_LOOKUP_WEIGHT.min(self.passed_weight + MAX_RANGE_WEIGHT);
        self.walk.seek(first.len(), |column| first[column - self.keys].as_ref());
        while let Some(row) = self.walk.step(WalkDirection::Forward)
            && let place @ (Ordering::Less | Ordering::Equal) = place(&row)
        {
            self.passed_weight += row.weight();
            if self.passed_weight > max_weight {
                self.taken.truncate(start);
                return None;
            }
            self.taken.extend((place.is_eq() && row.copies != 0).then_some(row));
        }
        Some(start..self.taken.len())
    }

    /// The rows that have been taken.
    pub(super) fn rows(&self) -> Chunk {
        self.walk.rows(&self.taken)
    }
}
