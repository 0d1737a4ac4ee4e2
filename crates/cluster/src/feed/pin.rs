//! Keeps a view's changes beyond the usual minute, for a reader that needs longer than that to take in a large view.
//!
//! A pin is a request and not a right. A view honours it only within the limits in [`History::trim`](super::History),
//! so a reader that has stopped costs a bounded amount, and gets an error if it ever goes on.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use deltaflow_model::CommitTime;

use super::ViewFeed;

/// Asks some views to keep their changes after a time, until it is dropped.
pub(super) struct HistoryPin(Arc<AtomicU64>);

/// The pins on one view.
#[derive(Default)]
pub(super) struct HistoryPins(Vec<Weak<AtomicU64>>);

impl HistoryPin {
    pub(super) fn new(views: &[Arc<ViewFeed>], after: CommitTime) -> Self {
        let pin = Arc::new(AtomicU64::new(after.0));
        views.iter().for_each(|view| view.pins.lock().0.push(Arc::downgrade(&pin)));
        Self(pin)
    }

    /// Releases the changes up to `after`.
    pub(super) fn advance(&self, after: CommitTime) {
        self.0.store(after.0, Ordering::Relaxed);
    }
}

impl HistoryPins {
    /// The time of each pin that is still held.
    pub(super) fn times(&mut self) -> Vec<CommitTime> {
        self.0.retain(|pin| pin.strong_count() > 0);
        self.0.iter().filter_map(Weak::upgrade).map(|pin| CommitTime(pin.load(Ordering::Relaxed))).collect()
    }
}
