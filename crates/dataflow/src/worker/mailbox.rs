//! Carries commands from the first worker to the others, and their events back.

use super::{FirstWorkerLinks, WorkerCommand};
use crate::collector::CollectorEvent;
use crate::wiring::{Channel, Network};

pub(super) struct Mailbox {
    /// The links are `None` in every worker but the first.
    links: Option<FirstWorkerLinks>,
    commands: Channel<WorkerCommand>,
    events: Channel<Vec<CollectorEvent>>,
}

impl Mailbox {
    pub(super) fn new(network: &mut Network, links: Option<FirstWorkerLinks>) -> Self {
        Self { links, commands: network.channel(), events: network.channel() }
    }

    /// This worker's next command. The first worker gets its own here before any other can have acted on theirs.
    pub(super) fn next(&mut self) -> Option<WorkerCommand> {
        let Some(links) = &self.links else { return self.commands.receive() };
        let mut commands = links.inbox.try_recv().ok()?.into_iter();
        let own = commands.next();
        (1..).zip(commands).for_each(|(worker, command)| self.commands.send(worker, command));
        own
    }

    /// Sends this worker's `events` on their way to the collector. The first worker sends the others' after its own.
    pub(super) fn post(&mut self, mut events: Vec<CollectorEvent>) {
        events.extend(std::iter::from_fn(|| self.events.receive()).flatten());
        match &self.links {
            _ if events.is_empty() => {}
            // If the collector is gone, that has been reported.
            Some(links) => drop(links.events.send(events)),
            None => self.events.send(0, events),
        }
    }
}
