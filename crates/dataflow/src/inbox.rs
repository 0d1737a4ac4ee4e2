//! Where messages from other shards enter an engine.

use std::sync::{Weak, mpsc};

use crate::ExchangeMessage;
use crate::collector::CollectorEvent;

/// Accepts exchange messages for an engine, on any thread, and discards them once the engine is gone.
#[derive(Clone, Default)]
pub struct Inbox(pub(crate) Weak<mpsc::Sender<Vec<CollectorEvent>>>);

impl Inbox {
    /// Passes `message` to the engine. It never blocks, and duplicates are harmless.
    pub fn put(&self, message: ExchangeMessage) {
        self.0.upgrade().inspect(|events| drop(events.send(vec![CollectorEvent::Message(message)])));
    }
}
