//! Connects operators: directly on one worker, and through timely where rows change workers.
//!
//! ```text
//! operator ─▶ outlet ─▶ operator ─▶ outlet ─▶ sender ══ switchboard ══▶ receiver ─▶ operator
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
mod switchboard;
mod waiting;

use std::cell::{Cell, OnceCell};
use std::time::Duration;

pub(crate) use self::agenda::{Agenda, Running};
pub(crate) use self::channel::{Channel, Network};
pub(crate) use self::harness::{Harness, Inlet};
pub(crate) use self::outlet::{Outlet, Subscription};
pub(crate) use self::switchboard::Switchboard;

/// The work done for one operator on one worker.
#[derive(Default)]
pub(crate) struct Meter {
    pub(crate) busy: Cell<Duration>,
    pub(crate) updates: Cell<u64>,
    /// What `updates` was when the operator last completed a time.
    pub(crate) updates_at_last_time: Cell<u64>,
    /// Why the operator has stopped for good. It takes in nothing more, and its frontier stays where it was.
    pub(crate) failure: OnceCell<String>,
}
