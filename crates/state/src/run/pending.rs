//! A run that is sorted and packed by whichever thread first needs it.
//!
//! A checkpoint needs as runs the changes that every operator has cached or deferred. Making them all would stop a
//! worker for longer than a tick, so the worker only takes the rows, and the checkpoint's thread makes the runs. The
//! worker then adds the same runs to its traces. See `journal/groups-in-place.md`.

use std::sync::{Arc, LazyLock};

use super::Run;

type MakeRun = Box<dyn FnOnce() -> Option<Arc<Run>> + Send>;

/// Clones refer to the same run.
#[derive(Clone)]
pub(crate) struct PendingRun(Arc<LazyLock<Option<Arc<Run>>, MakeRun>>);

impl PendingRun {
    pub(crate) fn new(make: impl FnOnce() -> Option<Arc<Run>> + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(make))))
    }

    /// Whether the run has yet to be made, and another holder may do that.
    pub(crate) fn is_awaited(&self) -> bool {
        LazyLock::get(&self.0).is_none() && Arc::strong_count(&self.0) > 1
    }

    /// Makes the run, or waits for the thread that is doing so. There is none if all its rows cancel.
    pub(crate) fn make(&self) -> Option<Arc<Run>> {
        LazyLock::force(&self.0).clone()
    }
}
