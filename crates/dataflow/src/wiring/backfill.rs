//! Feeds a new operator the rows that its input already has, as fast as it takes them and no faster.
//!
//! The rows are read by a background operator, so they are subject to the same backpressure, scheduling and containment
//! of failures as any others.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use super::{Harness, Inlet, Meter, Outlet, Scheduler, Subscription};
use crate::buffer::BufferPool;
use crate::operators::{Intake, PhysicalOperator, Pieces};

/// The right to supply the rows of a backfill. If it is dropped unused, the reader's first time never completes.
pub(crate) struct Backfill {
    time: CommitTime,
    rows: Weak<Cell<Option<Pieces>>>,
    /// Triggers the background operator, which takes its only step when one empty chunk is sent here.
    trigger: Outlet,
    pool: Arc<BufferPool>,
}

struct Scan(Rc<Cell<Option<Pieces>>>);

impl Backfill {
    /// Opens a backfill whose rows are all at `time`, and returns the subscription that gets them. Their cost, and
    /// their failure if they fail, are charged to the `meter` of the operator that they are for.
    pub(crate) fn open(scheduler: &mut Scheduler, time: CommitTime, meter: &Rc<Meter>) -> (Self, Rc<Subscription>) {
        let rows = Rc::new(Cell::new(None));
        let trigger = Outlet::default();
        let inlet = Inlet::new(0, trigger.subscribe(time), None);
        let backfill = Self { time, rows: Rc::downgrade(&rows), trigger, pool: Arc::clone(scheduler.pool()) };
        let harness = Harness::on_behalf(Box::new(Scan(rows)), vec![inlet], Rc::clone(meter));
        let running = scheduler.launch_in_background(harness);
        (backfill, running.outlet.subscribe(time).owning(running))
    }

    /// Whether the reader still exists.
    pub(crate) fn is_wanted(&self) -> bool {
        self.rows.strong_count() > 0
    }

    /// Starts sending `rows` to the reader, as the whole of the backfill.
    pub(crate) fn supply(self, rows: Pieces) {
        self.rows.upgrade().inspect(|slot| slot.set(Some(rows)));
        self.trigger.send(self.time, &self.pool.hold(Chunk::empty(&[])));
        self.trigger.advance_to(CommitTime::END);
    }
}

impl PhysicalOperator for Scan {
    fn step(&mut self, _: CommitTime, _: Vec<Vec<Chunk>>) -> Pieces {
        self.0.take().expect("a backfill is triggered once, after its rows are supplied")
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }
}
