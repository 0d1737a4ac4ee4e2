//! Carries orders from the first worker to the others, and their events back.

use super::{Leader, Order};
use crate::collector::CollectorEvent;
use crate::wiring::{Channel, Network};

pub(super) struct Mailbox {
    /// In the first worker.
    leader: Option<Leader>,
    orders: Channel<Order>,
    events: Channel<Vec<CollectorEvent>>,
}

impl Mailbox {
    pub(super) fn new(network: &mut Network, leader: Option<Leader>) -> Self {
        Self { leader, orders: network.channel(), events: network.channel() }
    }

    /// This worker's next order. The first worker gets its own here before any other can have acted on theirs.
    pub(super) fn next(&mut self) -> Option<Order> {
        let Some(leader) = &self.leader else { return self.orders.receive() };
        let mut orders = leader.inbox.try_recv().ok()?.into_iter();
        let own = orders.next();
        (1..).zip(orders).for_each(|(worker, order)| self.orders.send(worker, order));
        own
    }

    /// Sends this worker's `events` on their way to the collector. The first worker sends the others' after its own.
    pub(super) fn post(&mut self, mut events: Vec<CollectorEvent>) {
        events.extend(std::iter::from_fn(|| self.events.receive()).flatten());
        match &self.leader {
            _ if events.is_empty() => {}
            // If the collector is gone, that has been reported.
            Some(leader) => drop(leader.events.send(events)),
            None => self.events.send(0, events),
        }
    }
}
