//! How the engine and the collector send commands to the workers.

use std::sync::{Arc, OnceLock, mpsc};
use std::thread::Thread;

use crate::worker::WorkerCommand;

/// The channel to the first worker, which forwards each of the other workers its command.
#[derive(Clone)]
pub(crate) struct WorkerCommands {
    pub(crate) sender: mpsc::Sender<Vec<WorkerCommand>>,
    /// The thread to wake, which is set once it has started.
    pub(crate) first_worker: Arc<OnceLock<Thread>>,
}

impl WorkerCommands {
    /// Sends one command for each worker, by worker index.
    pub(crate) fn send(&self, commands: Vec<WorkerCommand>) {
        // If the first worker is gone, its failure has already been reported.
        if self.sender.send(commands).is_ok() {
            self.first_worker.get().inspect(|worker| worker.unpark());
        }
    }
}
