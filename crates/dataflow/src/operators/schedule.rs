//! Changes that are due at a later time.
//!
//! The changes are sorted by due time, so a tick reads those that are due and never looks at the rest. A change that is
//! cancelled is consolidated with its opposite when runs merge, like any other.

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::{Arrangement, RowMark, Snapshot};

use super::Pieces;

pub(super) struct Schedule {
    changes: Arrangement,
    /// Changes due by this time have been released.
    released: CommitTime,
    /// A lower bound on the due times of the changes that the arrangement may still be deferring.
    soonest_deferred: CommitTime,
    /// A lower bound on the due times of all the other changes. It lets most ticks skip the search.
    soonest_written: CommitTime,
}

impl Schedule {
    pub(super) fn new(changes: &Arrangement, now: CommitTime) -> Self {
        Self { changes: changes.clone(), released: now, soonest_deferred: CommitTime::END, soonest_written: now }
    }

    pub(super) fn changes(&self) -> &Arrangement {
        &self.changes
    }

    /// The time by which all changes that were due have been released.
    pub(super) fn released(&self) -> CommitTime {
        self.released
    }

    /// Returns the changes that have become due by `now`. Call it before adding any changes at that time.
    pub(super) fn release(&mut self, now: CommitTime) -> Pieces {
        let first = std::mem::replace(&mut self.released, now).next();
        self.changes.forget_before(first);
        let changes = if now >= self.soonest_deferred {
            self.soonest_deferred = CommitTime::END;
            self.changes.latest()
        } else if now >= self.soonest_written {
            self.changes.written()
        } else {
            return Box::new(std::iter::empty());
        };
        self.soonest_written = changes.first_due_after(now);
        due(&changes, first, now)
    }

    /// Adds `changes`, each due at its time in `due`, which is after `now`.
    pub(super) fn add(&mut self, now: CommitTime, changes: &Chunk, due: Vec<i64>) {
        self.soonest_deferred = due.iter().map(|&due| CommitTime(due as u64)).fold(self.soonest_deferred, Ord::min);
        self.changes.defer(now, changes.with_columns([changes.columns(), &[due.into()]].concat()));
    }
}

/// The changes that are due from `first` through `last`, without their due times.
pub(super) fn due(schedule: &Snapshot, first: CommitTime, last: CommitTime) -> Pieces {
    let changes = schedule.between(&RowMark::of_time(first), &RowMark::of_time(last));
    Box::new(changes.map(|changes| changes.project(0..changes.width() - 1)))
}
