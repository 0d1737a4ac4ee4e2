//! How the engine and the collector send orders to the workers.

use std::sync::{Arc, OnceLock, mpsc};
use std::thread::Thread;

use crate::worker::Order;

/// The channel to the first worker, which forwards each of the other workers its order.
#[derive(Clone)]
pub(crate) struct Orders {
    pub(crate) sender: mpsc::Sender<Vec<Order>>,
    /// The thread to wake, which is set once it has started.
    pub(crate) first_worker: Arc<OnceLock<Thread>>,
}

impl Orders {
    /// Sends one order for each worker, by worker index.
    pub(crate) fn give(&self, orders: Vec<Order>) {
        // If the first worker is gone, its failure has already been reported.
        if self.sender.send(orders).is_ok() {
            self.first_worker.get().inspect(|worker| worker.unpark());
        }
    }
}
