//! The wall clock that commit time follows.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use deltaflow_model::CommitTime;

/// Proposes each tick's time. It may step back: a tick's time is this, or the last time plus one if that is later.
pub trait Clock: Send + Sync + 'static {
    /// `None` while the time can't be vouched for, as when too few machines agree. No tick is made meanwhile.
    fn now(&self) -> Option<CommitTime>;
}

/// This machine's clock, trusted as it stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

/// A clock that stands still until it is set.
#[derive(Debug)]
pub struct ScriptedClock(AtomicU64);

impl Clock for SystemClock {
    fn now(&self) -> Option<CommitTime> {
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).ok()?;
        Some(CommitTime(0).saturating_add(since_epoch))
    }
}

impl ScriptedClock {
    pub fn new(time: CommitTime) -> Self {
        Self(AtomicU64::new(time.0))
    }

    pub fn set(&self, time: CommitTime) {
        self.0.store(time.0, Ordering::SeqCst);
    }
}

impl Clock for ScriptedClock {
    fn now(&self) -> Option<CommitTime> {
        Some(CommitTime(self.0.load(Ordering::SeqCst)))
    }
}
