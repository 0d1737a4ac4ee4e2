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
        self.put_with_permit(message, ());
    }

    /// Like [`put`](Self::put), and drops the `permit` once the engine has taken the message in or discarded it.
    pub fn put_with_permit(&self, message: ExchangeMessage, permit: impl Send + 'static) {
        let event = CollectorEvent::Message(message, Some(Box::new(permit)));
        self.0.upgrade().inspect(|events| drop(events.send(vec![event])));
    }
}
