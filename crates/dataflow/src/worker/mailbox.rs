//! Carries orders from the first worker to the others, and their events back, over timely's channels.

use std::collections::VecDeque;

use timely::Bincode;
use timely::communication::{Pull, Push};
use timely::dataflow::InputHandleVec;

use super::{Leader, Order};
use crate::collector::Event;

pub(super) struct Mailbox {
    /// In the first worker.
    leader: Option<Leader>,
    orders: Channel<Order>,
    events: Channel<Vec<Event>>,
    /// Timely wakes a worker only for a channel that belongs to a dataflow. This keeps an empty one alive for that.
    _dataflow: InputHandleVec<u64, ()>,
}

/// To each worker, and from them all.
type Channel<Message> = (Vec<Box<dyn Push<Bincode<Message>>>>, Box<dyn Pull<Bincode<Message>>>);

impl Mailbox {
    pub(super) fn new(timely: &mut timely::worker::Worker, leader: Option<Leader>) -> Self {
        timely.dataflow(|scope| {
            let (worker, mut keep_alive) = (scope.worker(), InputHandleVec::new());
            keep_alive.to_stream(scope);
            let orders = worker.allocate(worker.new_identifier(), scope.addr());
            let events = worker.allocate(worker.new_identifier(), scope.addr());
            Self { leader, orders, events, _dataflow: keep_alive }
        })
    }

    /// This worker's next order. The first worker gets its own here before any other can have acted on theirs.
    pub(super) fn next(&mut self) -> Option<Order> {
        let (workers, incoming) = &mut self.orders;
        let Some(leader) = &self.leader else { return incoming.recv().map(|order| order.payload) };
        let mut orders = VecDeque::from(leader.inbox.try_recv().ok()?);
        let own = orders.pop_front();
        workers[1..].iter_mut().zip(orders).for_each(|(worker, order)| send(worker, order));
        own
    }

    /// Sends this worker's `events` on their way to the collector. The first worker sends the others' after its own.
    pub(super) fn post(&mut self, mut events: Vec<Event>) {
        let (workers, incoming) = &mut self.events;
        events.extend(std::iter::from_fn(|| incoming.recv()).flat_map(|events| events.payload));
        match &self.leader {
            _ if events.is_empty() => {}
            // If the collector is gone, that has been reported.
            Some(leader) => drop(leader.events.send(events)),
            None => send(&mut workers[0], events),
        }
    }
}

fn send<Message>(worker: &mut Box<dyn Push<Bincode<Message>>>, message: Message) {
    worker.send(message.into());
    worker.done();
}
