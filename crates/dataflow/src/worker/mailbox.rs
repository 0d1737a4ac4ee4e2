//! Carries commands to a worker, and its events to the collector.
//!
//! The workers of the replica's first process have channels of their own to the engine and the collector. The others'
//! commands and events pass through the first worker.
//!
//! A process's events wait in one queue until one of them is urgent, so the collector gets a sink's rows from all the
//! process's workers in the message that completes their time.
//!
//! Invariant: the collector gets the first worker's announcement of a command before any event that a worker made after
//! executing that command.

use std::collections::VecDeque;
use std::sync::mpsc;

use super::sink::SinkOutbox;
use crate::collector::CollectorEvent;
use crate::context::EngineContext;
use crate::wiring::{Channel, FrontierBoard, Network};
use crate::worker_commands::{CommandDelivery, WorkerCommand};

/// The channels to the engine and the collector, which only the workers of the first process have.
pub(crate) struct WorkerLinks {
    pub(crate) inbox: mpsc::Receiver<CommandDelivery>,
    pub(crate) events: mpsc::Sender<Vec<CollectorEvent>>,
}

pub(super) struct Mailbox<'a> {
    worker: usize,
    context: &'a EngineContext,
    links: Option<WorkerLinks>,
    /// How many commands this worker has been given, of those that may be announced.
    executed: u64,
    /// The channels between the first worker and other processes.
    commands: Channel<WorkerCommand>,
    events: Channel<Vec<CollectorEvent>>,
}

/// The events that the workers of one process have yet to send.
pub(crate) struct ProcessEvents {
    sinks: FrontierBoard,
    /// Each lot of events, with the number of commands that its worker had executed.
    waiting: VecDeque<(u64, Vec<CollectorEvent>)>,
    /// How many of the first lots must be sent as soon as they may be.
    urgent: usize,
    /// How many commands the process's first worker has executed and announced.
    announced: u64,
}

impl ProcessEvents {
    pub(crate) fn new(threads: usize) -> Self {
        Self { sinks: FrontierBoard::new(threads), waiting: VecDeque::new(), urgent: 0, announced: 0 }
    }

    /// Moves the urgent events that may be sent to the end of `due`.
    fn take_due(&mut self, due: &mut Vec<CollectorEvent>) {
        while self.urgent > 0
            && let Some((_, events)) = self.waiting.pop_front_if(|(executed, _)| *executed <= self.announced)
        {
            self.urgent -= 1;
            due.extend(events);
        }
    }
}

impl<'a> Mailbox<'a> {
    pub(super) fn new(
        worker: usize,
        network: &mut Network,
        links: Option<WorkerLinks>,
        context: &'a EngineContext,
    ) -> Self {
        Self { worker, context, links, executed: 0, commands: network.channel(), events: network.channel() }
    }

    /// This worker's next command. The first worker gets its own before any other process can have acted on theirs.
    pub(super) fn next(&mut self) -> Option<WorkerCommand> {
        let command = match &self.links {
            None => self.commands.receive(),
            Some(links) => links.inbox.try_iter().find_map(|CommandDelivery { own, forwarded }| {
                forwarded.into_iter().for_each(|(worker, command)| self.commands.send(worker, command));
                own
            }),
        };
        command.inspect(|command| self.executed += u64::from(command.is_for_all()))
    }

    /// Sends what this worker's `outbox` has on its way. All the commands that it was given must have been executed.
    pub(super) fn post(&mut self, outbox: &mut SinkOutbox) {
        let local = &self.context.local_workers;
        let is_first = self.worker == local.indexes.start;
        let mut events = outbox.take();
        if self.worker == 0 {
            events.extend(std::iter::from_fn(|| self.events.receive()).flatten());
        }
        if !is_first && events.is_empty() && outbox.frontiers.is_empty() {
            return;
        }

        // The lock is held until the events have been sent, so that they keep their order.
        let shared = &mut *self.context.events.lock();
        let process = self.worker / self.context.threads;
        let reached = outbox.frontiers.post(&mut shared.sinks).into_iter();
        events.extend(reached.map(|(sink, frontier)| CollectorEvent::Advanced { sink, process, frontier }));
        if events.iter().any(|event| !matches!(event, CollectorEvent::Rows { .. })) {
            shared.urgent = shared.waiting.len() + 1;
        }
        if !events.is_empty() {
            shared.waiting.push_back((self.executed, events));
        }
        if is_first {
            shared.announced = self.executed;
        } else if self.links.is_none() {
            // Between processes, only the messages of one sender keep their order.
            if shared.urgent > 0 {
                local.wake(local.indexes.start);
            }
            return;
        }

        let mut due = std::mem::take(&mut outbox.announcements);
        shared.take_due(&mut due);
        match &self.links {
            _ if due.is_empty() => {}
            // If the collector is gone, that has been reported.
            Some(links) => drop(links.events.send(due)),
            None => self.events.send(0, due),
        }
    }
}
