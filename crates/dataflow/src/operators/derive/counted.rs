//! A `DISTINCT` whose source is a stream in a key group. It keeps [counts](super::counts) by id, and looks nothing up.
//!
//! Invariant: the counts are those of all the source's rows, heavy keys included, and exist only while every row has an id.

use std::cell::RefCell;
use std::rc::Rc;

use deltaflow_model::{Chunk, Diff};
use deltaflow_state::{KeyId, Snapshot};

use super::counts::GroupCounts;
use super::light::LightKeys;

/// The counts are given up if they take more than this for each row of the source. A tally takes about three bytes.
const MAX_BYTES_PER_ROW: usize = 8;
/// The same, once a quarter of the budget is taken by what cannot leave memory.
const MAX_SCARCE_BYTES_PER_ROW: usize = 5;

/// The counts, which an operator shares with the work that it has yet to do for a time.
pub(super) type SharedCounts = Rc<RefCell<CountedDistinct>>;

pub(super) struct CountedDistinct {
    light: Rc<LightKeys>,
    counts: GroupCounts,
    /// The rows that the source had when counting began, and that have yet to be counted.
    uncounted: Option<Box<dyn Iterator<Item = (Chunk, Vec<KeyId>)>>>,
    max_bytes: usize,
}

impl CountedDistinct {
    /// Begins to count the rows of `source`.
    pub(super) fn new(light: &Rc<LightKeys>, source: &Snapshot) -> SharedCounts {
        let counts =
            GroupCounts::new(&light.other_columns(&light.by_position(&light.no_rows())).layouts(), light.memory());
        let uncounted = Box::new(source.numbered_changes(light.read()));
        let mut this = Self { light: Rc::clone(light), counts, uncounted: Some(uncounted), max_bytes: 0 };
        this.allow_for(source);
        Rc::new(this.into())
    }

    /// Sets the memory that the counts may take, now that they are of this `source`.
    pub(super) fn allow_for(&mut self, source: &Snapshot) {
        let memory = self.light.memory();
        let is_scarce = memory.unspillable_bytes() > memory.budget_bytes() / 4;
        let bytes_per_row = if is_scarce { MAX_SCARCE_BYTES_PER_ROW } else { MAX_BYTES_PER_ROW };
        self.max_bytes = bytes_per_row * (source.stored_updates() + self.light.max_weight());
    }

    pub(super) fn bytes(&self) -> usize {
        self.counts.bytes()
    }

    /// Whether the groups are so many and so varied that the counts are nearly a copy of them.
    pub(super) fn is_too_large(&self) -> bool {
        self.bytes() > self.max_bytes
    }

    pub(super) fn is_complete(&self) -> bool {
        self.uncounted.is_none()
    }

    /// Counts the next piece of the first rows, and returns its length. Returns `None` once there is no more to do.
    pub(super) fn count_more(&mut self) -> Option<usize> {
        if self.is_too_large() {
            return None;
        }
        let Some((narrow, ids)) = self.uncounted.as_mut()?.next() else {
            tracing::debug!("counting the groups of a DISTINCT by the ids of their keys");
            self.uncounted = None;
            return None;
        };
        self.count(&narrow, &ids);
        Some(narrow.len())
    }

    /// Counts some `narrow` changes, whose keys have their ids in one of these snapshots of the `source`. If the counts are
    /// complete, and no addition of the same time is yet to come, it returns the changes to the output.
    pub(super) fn apply(&mut self, narrow: &Chunk, source: &[Snapshot; 2]) -> Chunk {
        if narrow.is_empty() {
            return Chunk::empty(&[]);
        }
        let ids = source.iter().find_map(|rows| rows.key_ids(narrow, self.light.key())).expect("each row has an id");
        assert!(!ids.contains(&KeyId::MAX), "a key that changes has an id");
        let (rows, turning) = self.count(narrow, &ids);
        let output = rows.gather(&turning);
        let signs: Vec<Diff> = output.diffs().iter().map(|diff| diff.signum()).collect();
        self.light.with_keys_of(&output.with_diffs(signs), narrow)
    }

    /// Returns the function's input [by position](LightKeys::by_position), and those of its rows that begin or end a group.
    fn count(&mut self, narrow: &Chunk, ids: &[KeyId]) -> (Chunk, Vec<u32>) {
        let rows = self.light.by_position(narrow);
        let ids = Vec::from_iter(self.light.numbers_in(&rows).iter().map(|&row| ids[row as usize]));
        let turning = self.counts.apply(&ids, &self.light.other_columns(&rows));
        (rows, turning)
    }
}
