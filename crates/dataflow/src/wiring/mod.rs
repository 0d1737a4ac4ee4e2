//! Connects operators: directly on one worker, and through timely where rows change workers.
//!
//! ```text
//! operator ─▶ outlet ─▶ operator ─▶ outlet ─▶ exchange ══ timely ══▶ outlet ─▶ operator
//! ```
//!
//! A worker's share of a time is complete as soon as its own inputs' shares are, unless rows come from the others. So
//! only exchanges are timely operators, and only there do workers wait for each other. With every operator in timely,
//! tracking their progress cost a core even when idle: see `journal/progress-tracking.md`.

mod agenda;
mod exchange;
mod harness;
mod outlet;
mod waiting;

use std::cell::Cell;
use std::time::{Duration, Instant};

pub(crate) use self::agenda::{Agenda, Running};
pub(crate) use self::exchange::{Scope, exchange};
pub(crate) use self::harness::{Harness, Inlet};
pub(crate) use self::outlet::{Outlet, Subscription};

/// The work done for one operator on one worker.
#[derive(Default)]
pub(crate) struct Meter {
    pub(crate) busy: Cell<Duration>,
    pub(crate) updates: Cell<u64>,
    /// What `updates` was when the operator last completed a time.
    pub(crate) updates_at_last_time: Cell<u64>,
}

impl Meter {
    fn charge(&self, began: Instant) {
        self.busy.set(self.busy.get() + began.elapsed());
    }
}
