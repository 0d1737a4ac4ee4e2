//! Takes the rows of a table with a primary key out when they expire.
//!
//! A key table finds those rows by itself. Runs cannot, so when the table turns into runs, a schedule is made of all its rows.
//!
//! Invariant: between two times the schedule either holds nothing at all or has every row, so a restart can tell which.

use std::cell::Cell;
use std::rc::Rc;

use deltaflow_ir::Expiry;
use deltaflow_model::{CommitTime, Table};
use deltaflow_state::Arrangement;

use super::table::admission::Expiries;
use super::{ByRole, Pieces, StateRole};

/// Clones refer to the same rows.
#[derive(Clone)]
pub(super) struct KeyedExpiry {
    expiry: Expiry,
    rows: Arrangement,
    schedule: Expiries,
    is_scheduled: Rc<Cell<bool>>,
}

impl KeyedExpiry {
    /// The expiry of a `table` that has these `arrangements` as of `now`, unless it takes no rows out by itself.
    pub(super) fn of(table: &Table, arrangements: &ByRole<Arrangement>, now: CommitTime) -> Option<Self> {
        let this = Self {
            expiry: Expiry::of_table(table).filter(|_| !table.is_streamed)?,
            rows: arrangements[&StateRole::Output].clone(),
            schedule: Expiries::of(table, arrangements, now)?,
            is_scheduled: Rc::new((arrangements[&StateRole::Schedule].size().rows > 0).into()),
        };
        // The clock needs the schedule before the first step, to divide the leap after an outage.
        assert!(this.schedule_if_needed(now).all(|due| due.is_empty()), "a restored row has yet to expire");
        if !this.is_scheduled.get() {
            this.rows.follow_expiry(this.expiry);
        }
        Some(this)
    }

    /// The schedule, if the table's changes must be noted in it. Only [`expire`](Self::expire) makes that so.
    pub(super) fn schedule(&self) -> Option<Expiries> {
        self.is_scheduled.get().then(|| self.schedule.clone())
    }

    /// Deletes the rows that have expired by `now`, and yields their retractions.
    pub(super) fn expire(&self, now: CommitTime) -> Pieces {
        let rows = self.rows.clone();
        let in_place = std::iter::from_fn(move || rows.expire_piece(now, now));
        let this = self.clone();
        let due =
            self.schedule.release(now).chain(std::iter::once_with(move || this.schedule_if_needed(now)).flatten());
        let rows = self.rows.clone();
        Box::new(in_place.chain(due.map(move |due| if due.is_empty() { due } else { rows.apply(now, &due) })))
    }

    /// If the rows are in runs and have no schedule, makes it, and yields the retractions that are due by `now`.
    fn schedule_if_needed(&self, now: CommitTime) -> Pieces {
        if self.rows.is_key_table() || self.is_scheduled.replace(true) {
            return Box::new(std::iter::empty());
        }
        let Self { expiry, schedule, .. } = self.clone();
        Box::new(self.rows.latest().scan().filter(|rows| !rows.is_empty()).map(move |rows| {
            schedule.add(now, &expiry.unexpired(&rows, now));
            let times = rows.column(expiry.column).words();
            rows.filter(|row| expiry.of(times[row]) <= now).negate()
        }))
    }
}
