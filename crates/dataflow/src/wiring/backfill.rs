//! Feeds a new operator the rows that its input already has, as fast as it takes them and no faster.
//!
//! The rows are read by a background operator, so they are subject to the same backpressure, scheduling and containment
//! of failures as any others. They also wait while the process has room for them neither in memory nor on disk.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use super::{Harness, Inlet, Meter, Outlet, Scheduler, Subscription};
use crate::buffer::BufferPool;
use crate::operators::{Intake, PhysicalOperator, Pieces};

/// The right to supply the rows of a backfill. If it is dropped unused, the reader's first time never completes.
pub(crate) struct Backfill {
    time: CommitTime,
    rows: Weak<SuppliedRows>,
    /// Triggers the background operator, which takes a step at each time at which an empty chunk is sent here.
    trigger: Outlet,
    pool: Arc<BufferPool>,
}

/// The rows that have been supplied and not yet sent, each with their time.
type SuppliedRows = RefCell<Vec<(CommitTime, Pieces)>>;

/// A backfill needs no room until its operator holds this much on one worker. So a count or a small view never waits.
const NEGLIGIBLE_BYTES: usize = 1 << 20;

struct Scan {
    rows: Rc<SuppliedRows>,
    /// The meter of the operator that the rows are for.
    meter: Rc<Meter>,
    pool: Arc<BufferPool>,
}

impl Backfill {
    /// Opens a backfill whose rows are at `time` or later, and returns the subscription that gets them. Their cost, and
    /// their failure if they fail, are charged to the `meter` of the operator that they are for.
    pub(crate) fn open(scheduler: &mut Scheduler, time: CommitTime, meter: &Rc<Meter>) -> (Self, Rc<Subscription>) {
        let rows = Rc::default();
        let trigger = Outlet::default();
        let inlet = Inlet::new(0, trigger.subscribe(time), None);
        let backfill = Self { time, rows: Rc::downgrade(&rows), trigger, pool: Arc::clone(scheduler.pool()) };
        let scan = Scan { rows, meter: Rc::clone(meter), pool: Arc::clone(scheduler.pool()) };
        let harness = Harness::on_behalf(Box::new(scan), vec![inlet], Rc::clone(meter));
        let running = scheduler.launch_in_background(harness);
        (backfill, running.outlet.subscribe(time).owning(running))
    }

    /// Whether the reader still exists.
    pub(crate) fn is_wanted(&self) -> bool {
        self.rows.strong_count() > 0
    }

    /// Starts sending `rows` to the reader, as the whole of the backfill.
    pub(crate) fn supply(self, rows: Pieces) {
        self.supply_at(self.time, rows);
        self.advance_to(CommitTime::END);
    }

    /// Starts sending `rows` to the reader at `time`, as a part of the backfill.
    pub(crate) fn supply_at(&self, time: CommitTime, rows: Pieces) {
        self.rows.upgrade().inspect(|supplied| supplied.borrow_mut().push((time, rows)));
        self.trigger.send(time, &self.pool.hold(Chunk::empty(&[])));
    }

    /// Promises that no more rows will be supplied before `frontier`.
    pub(crate) fn advance_to(&self, frontier: CommitTime) {
        self.trigger.advance_to(frontier);
    }
}

impl PhysicalOperator for Scan {
    fn step(&mut self, time: CommitTime, _: Vec<Vec<Chunk>>) -> Pieces {
        let due = Vec::from_iter(self.rows.borrow_mut().extract_if(.., |(due, _)| *due == time));
        Box::new(due.into_iter().flat_map(|(_, rows)| rows))
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }

    fn full_from(&self) -> CommitTime {
        let is_large = self.meter.state_bytes.get() > NEGLIGIBLE_BYTES
            || self.meter.queued_bytes.get() > self.pool.overdraft_bytes();
        if is_large && self.pool.memory().is_out_of_room() {
            self.meter.lacks_room.set(true);
            return CommitTime::default();
        }
        CommitTime::END
    }
}
