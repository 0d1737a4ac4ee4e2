//! Connects operators: directly on one worker, and through timely where rows change workers.
//!
//! ```text
//! operator ─▶ outlet ─▶ operator ─▶ outlet ─▶ sender ══ post ══▶ receiver ─▶ operator
//! ```
//!
//! A worker's share of a time is complete as soon as its own inputs' shares are, unless rows come from the others. So
//! only at exchanges do workers wait for each other. Timely carries their messages, but its tracking of progress, which
//! can do far more than we need, cost a core even when idle: see `journal/progress-tracking.md`.

mod agenda;
mod channel;
mod exchange;
mod harness;
mod outlet;
mod post;
mod waiting;

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

pub(crate) use self::agenda::{Agenda, Running};
pub(crate) use self::channel::{Channel, Network};
pub(crate) use self::harness::{Harness, Inlet};
pub(crate) use self::outlet::{Outlet, Subscription};
pub(crate) use self::post::Post;

/// The work done for one operator on one worker.
#[derive(Clone, Default)]
pub(crate) struct Meter {
    pub(crate) busy: Rc<Cell<Duration>>,
    pub(crate) updates: Rc<Cell<u64>>,
    /// What `updates` was when the operator last completed a time.
    pub(crate) updates_at_last_time: Rc<Cell<u64>>,
}

impl Meter {
    /// For work that is done on the operator's behalf, on updates that it will count itself.
    fn for_time_only(&self) -> Self {
        Self { busy: Rc::clone(&self.busy), ..Self::default() }
    }

    fn charge(&self, began: Instant) {
        self.busy.set(self.busy.get() + began.elapsed());
    }
}
