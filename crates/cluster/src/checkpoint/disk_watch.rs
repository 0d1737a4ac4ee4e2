//! Tells a disk that hangs from one that is slow, by timing single operations and not whole checkpoints.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// No single operation writes more than a few megabytes, which even a disk that is shared and busy does well within this.
const HUNG_AFTER: Duration = Duration::from_secs(20);

/// Holds the moment at which each pending operation on a disk began. Clones refer to the same operations.
#[derive(Clone, Default)]
pub(crate) struct DiskWatch(Arc<Mutex<Vec<Instant>>>);

impl DiskWatch {
    pub(crate) fn time<T>(&self, operation: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.0.lock().push(began);
        let outcome = operation();
        let mut pending = self.0.lock();
        let own = pending.iter().position(|&other| other == began).expect("an operation removes only its own entry");
        pending.swap_remove(own);
        outcome
    }

    /// Whether an operation has been pending for so long that the disk must be taken for dead.
    pub(crate) fn is_hung(&self) -> bool {
        self.0.lock().iter().any(|began| began.elapsed() >= HUNG_AFTER)
    }

    /// Notes an operation that began long ago and never ends.
    #[cfg(test)]
    pub(crate) fn feign_hang(&self) {
        self.0.lock().push(Instant::now() - HUNG_AFTER);
    }
}
