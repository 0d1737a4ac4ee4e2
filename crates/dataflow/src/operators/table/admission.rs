//! Decides which changes a table takes, and keeps its schedule of expiry and its sketch in step with those.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::Expiry;
use deltaflow_model::{Chunk, CommitTime, EventTime, Table};
use deltaflow_state::Arrangement;

use crate::operators::schedule::Schedule;
use crate::operators::{ByRole, Pieces, StateRole};
use crate::table_sketch::SharedSketch;

/// The retraction of each of a table's rows, due when the row expires. Clones refer to the same schedule.
#[derive(Clone)]
pub(crate) struct Expiries {
    expiry: Expiry,
    schedule: Rc<RefCell<Schedule>>,
}

/// What a table does with the changes of one time.
pub(crate) struct TableAdmission {
    now: CommitTime,
    /// The column of event times, and the latest of them that expired under a former retention.
    formerly_expired: Option<(usize, EventTime)>,
    expiry: Option<Expiry>,
    expiries: Option<Expiries>,
    sketch: SharedSketch,
}

impl Expiries {
    /// The expiries of a `table` that has these `arrangements` as of `now`, unless it has no retention.
    pub(crate) fn of(table: &Table, arrangements: &ByRole<Arrangement>, now: CommitTime) -> Option<Self> {
        let expiry = Expiry::of_table(table)?;
        let stored = arrangements.get(&StateRole::Schedule).unwrap_or(&arrangements[&StateRole::Output]);
        Some(Self { expiry, schedule: Rc::new(Schedule::new(stored, now).into()) })
    }

    /// Returns the retractions that have become due by `now`. Call it before any changes at that time are recorded.
    pub(crate) fn release(&self, now: CommitTime) -> Pieces {
        self.schedule.borrow_mut().release(now)
    }

    /// Schedules the opposites of `changes`, to rows that expire after `now`.
    pub(crate) fn add(&self, now: CommitTime, changes: &Chunk) {
        let due = self.expiry.of_each(changes).map(|time| time.0 as i64).collect();
        self.schedule.borrow_mut().add(now, &changes.negate(), due);
    }
}

impl TableAdmission {
    pub(crate) fn new(table: &Table, now: CommitTime, expiries: &Option<Expiries>, sketch: &SharedSketch) -> Self {
        Self {
            now,
            formerly_expired: table.event_time.zip(table.formerly_expired_through()),
            expiry: Expiry::of_table(table).filter(|_| !table.is_streamed),
            expiries: expiries.clone().filter(|_| !table.is_streamed),
            sketch: Arc::clone(sketch),
        }
    }

    /// The `changes` to rows that have not expired. A row that has expired by now cannot be replaced, and a row that
    /// arrives already expired is never inserted.
    pub(crate) fn live(&self, changes: &Chunk) -> Chunk {
        self.liveness(changes).map_or_else(|| changes.clone(), |is_live| changes.filter(is_live))
    }

    /// Turns each of the `sent` rows that has expired into a delete, since it still takes the place of its key's row.
    pub(crate) fn expired_as_deletes(&self, sent: &Chunk) -> Chunk {
        let Some(is_live) = self.liveness(sent) else { return sent.clone() };
        let diffs = sent.diffs().iter().enumerate().map(|(row, &diff)| if is_live(row) { diff } else { -1 });
        sent.with_diffs(diffs.collect())
    }

    /// Leaves out those `sent` rows and tombstones of a table with a version column that have expired. Its version is its
    /// event time, so they are older than whatever their keys still hold.
    pub(crate) fn unexpired_versions(&self, sent: &Chunk) -> Chunk {
        let Some((is_live, column)) = self.liveness(sent).zip(self.expiring_column()) else { return sent.clone() };
        sent.filter(|row| sent.diffs()[row] < 0 || sent.column(column).is_null(row) || is_live(row))
    }

    /// Notes `changes` that the table has taken.
    pub(crate) fn record(&self, changes: &Chunk) {
        // A piece that is empty may lack the columns.
        if !changes.is_empty() {
            self.expiries.as_ref().inspect(|expiries| expiries.add(self.now, changes));
            self.sketch.lock().record(changes);
        }
    }

    /// The column of event times, if rows expire or once did.
    fn expiring_column(&self) -> Option<usize> {
        self.expiry.map(|expiry| expiry.column).or(self.formerly_expired.map(|(column, _)| column))
    }

    /// The test of whether one of `rows` is live, or `None` if rows never expire. The log's files may still hold rows
    /// that expired under a former retention.
    fn liveness<'a>(&'a self, rows: &'a Chunk) -> Option<impl Fn(usize) -> bool + 'a> {
        let expiry = self.expiry;
        let times = rows.column(self.expiring_column()?).words();
        Some(move |row: usize| {
            self.formerly_expired.is_none_or(|(_, through)| times[row] > through.0)
                && expiry.is_none_or(|expiry| expiry.of(times[row]) > self.now)
        })
    }
}
