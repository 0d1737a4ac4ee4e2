//! Keeps a join from pairing a row that leaves with a row that arrives at the same time.
//!
//! The usual rule, `Δleft ⋈ right after` plus `left before ⋈ Δright`, emits each such pair once with each sign. They
//! cancel, but only after the join's readers have worked on them, and they may be far more, or far costlier, than the
//! pairs that ever exist. So the left rows are divided three ways:
//!
//! ```text
//! rows that leave    ⋈ right before
//! rows that arrive   ⋈ right after
//! rows that stay     ⋈ Δright            the rows that stay are those before, less those that leave
//! ```
//!
//! Invariant: the sum is right whichever changes are taken for departures, as long as exactly those are subtracted.

use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use super::Pieces;
use crate::arrangement::{Arrangement, MemoryBudget, RunFormat, Snapshot, Sorted};

/// The rows that have left a join's left input at the current time. They spill like any state, but no checkpoint has them.
pub(super) struct Departures {
    memory: Arc<MemoryBudget>,
    retractions: Option<Arrangement>,
}

/// The keys under which a join's right input may change at the current time. Under the others it is the same before
/// and after, so no departure has to be recorded.
pub(super) enum ChangingKeys {
    /// The changes are in a later part of the time.
    Any,
    /// The ascending ranks of the keys.
    Among(Vec<i64>),
}

impl ChangingKeys {
    /// The keys of these `changes`, which are all that there are.
    pub(super) fn of<'a>(changes: impl IntoIterator<Item = &'a Sorted>) -> Self {
        let mut ranks = Vec::from_iter(changes.into_iter().flat_map(|sorted| &sorted.ranks).copied());
        ranks.sort();
        Self::Among(ranks)
    }

    fn may_include(&self, rank: i64) -> bool {
        match self {
            Self::Any => true,
            Self::Among(ranks) => ranks.binary_search(&rank).is_ok(),
        }
    }
}

impl Departures {
    pub(super) fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self { memory: Arc::clone(memory), retractions: None }
    }

    /// Records the departures among `changes` to the left input, which held the rows `before`. Returns those, which are
    /// to be joined with the right input as it was, and the others, which are to be joined with it as it is now.
    pub(super) fn divide(&mut self, changes: Sorted, before: &Snapshot, keys: &ChangingKeys) -> [Option<Sorted>; 2] {
        let Sorted { ranks, rows } = &changes;
        let departs = |row: usize| rows.diffs()[row] < 0 && keys.may_include(ranks[row]) && !before.hides(rows, row);
        let (departed, others): (Vec<u32>, Vec<u32>) = rows.positions().partition(|&row| departs(row as usize));
        if departed.is_empty() {
            return [None, Some(changes)];
        }
        let departed = changes.gather(&departed);
        let empty = |format: &RunFormat| Arrangement::new(format.alike(), &self.memory, CommitTime(0), Vec::new());
        self.retractions.get_or_insert_with(|| empty(before.format())).insert(CommitTime(1), &departed);
        [Some(departed), (!others.is_empty()).then(|| changes.gather(&others))]
    }

    /// The rows that stay, of those that the left input held `before`. All its changes must have been divided.
    pub(super) fn staying(&self, before: Snapshot) -> Snapshot {
        self.retractions.iter().fold(before, |before, retractions| before.followed_by(retractions.latest()))
    }

    /// If departures come faster than their runs are merged, does that merging, in empty pieces of output.
    pub(super) fn merging(&self) -> Pieces {
        let retractions = self.retractions.clone();
        Box::new(std::iter::from_fn(move || retractions.as_ref()?.help_to_merge().then(|| Chunk::empty(&[]))))
    }

    /// Forgets the departures, once the last part of their time has been taken.
    pub(super) fn clear(&mut self) {
        self.retractions = None;
    }
}
