//! The workers of one process, which reach each other through shared memory.
//!
//! Timely's channels wake their receiver for every message. Waking a thread costs more than most messages do, so here
//! leaving a message and waking its receiver are separate steps.

use std::ops::Range;
use std::sync::OnceLock;
use std::thread::Thread;

use parking_lot::Mutex;

use super::FrontierBoard;
use super::multiplexer::ExchangeBatch;

/// What the workers of one process share.
pub(crate) struct LocalWorkers {
    /// Their indexes in the replica.
    pub(crate) indexes: Range<usize>,
    /// Their threads, once those have all been spawned.
    pub(crate) threads: OnceLock<Vec<Thread>>,
    /// The frontiers of the exchanges between workers.
    pub(super) board: Mutex<FrontierBoard>,
    batches: Vec<BatchInbox>,
}

/// The batches that one worker has yet to take. Each inbox has a cache line of its own.
#[derive(Default)]
#[repr(align(128))]
struct BatchInbox(Mutex<Vec<ExchangeBatch>>);

impl LocalWorkers {
    pub(crate) fn new(indexes: Range<usize>) -> Self {
        Self {
            threads: OnceLock::new(),
            board: FrontierBoard::new(indexes.len()).into(),
            batches: indexes.clone().map(|_| BatchInbox::default()).collect(),
            indexes,
        }
    }

    /// Ends the present or the next wait of a `worker`.
    pub(crate) fn wake(&self, worker: usize) {
        // An engine that could not connect to its peers has no threads.
        self.threads.wait().get(worker - self.indexes.start).inspect(|thread| thread.unpark());
    }

    /// The batches that have been left for a `worker`, in order.
    pub(super) fn batches_for(&self, worker: usize) -> &Mutex<Vec<ExchangeBatch>> {
        &self.batches[worker - self.indexes.start].0
    }
}
