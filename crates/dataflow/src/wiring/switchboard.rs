//! Carries all of a worker's exchanges on one of timely's channels.
//!
//! What a sweep has for another worker goes as one message, however many exchanges it concerns. So a tick costs a few
//! messages for each pair of workers, and not a few for each view. An exchange still has a frontier of its own, so a
//! slow one holds back no other.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_ir::{AssignedWorker, Route};
use deltaflow_model::CommitTime;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::exchange::{Receiver, Sender, Share};
use super::{Agenda, Channel, Harness, Inlet, Meter, Subscription};
use crate::operators::Preparation;

/// Exchanges are numbered as they are opened, which every worker does in the same order.
pub(super) type ExchangeId = u64;

pub(crate) struct Switchboard {
    worker: usize,
    channel: Channel<Bundle>,
    outbox: Rc<RefCell<Outbox>>,
    receivers: HashMap<ExchangeId, Weak<RefCell<Receiver>>>,
    opened: ExchangeId,
    /// These wait for this worker to open as many exchanges as the sender of the first had.
    early: VecDeque<Bundle>,
}

/// What a sweep has left to be sent.
pub(super) struct Outbox {
    /// For each worker.
    shares: Vec<Vec<(ExchangeId, CommitTime, Share)>>,
    frontiers: Vec<(ExchangeId, CommitTime)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Bundle {
    sender: usize,
    opened: ExchangeId,
    shares: Vec<(ExchangeId, CommitTime, Share)>,
    frontiers: Arc<[(ExchangeId, CommitTime)]>,
}

impl Switchboard {
    pub(crate) fn new(worker: usize, channel: Channel<Bundle>) -> Self {
        let outbox = Outbox { shares: vec![Vec::new(); channel.workers()], frontiers: Vec::new() };
        let outbox = Rc::new(RefCell::new(outbox));
        Self { worker, channel, outbox, receivers: HashMap::default(), opened: 0, early: VecDeque::new() }
    }

    pub(crate) fn has_peers(&self) -> bool {
        self.channel.workers() > 1
    }

    pub(crate) fn is_at(&self, home: AssignedWorker) -> bool {
        home.among(self.channel.workers()) == self.worker
    }

    /// Prepares the changes of `inputs` for an operator, whose `meter` is charged, and brings each to the operator's
    /// instance on the worker that `route` names. Changes come at `from` and later, until the inlet is dropped.
    pub(crate) fn open(
        &mut self,
        agenda: &mut Agenda,
        inputs: impl Iterator<Item = Rc<Subscription>>,
        (route, prepare): (Route, Preparation),
        meter: &Rc<Meter>,
        from: CommitTime,
    ) -> Inlet {
        let (id, receives) = (self.opened, route.assigned_worker().is_none_or(|home| self.is_at(home)));
        self.opened += 1;
        let sender = Box::new(Sender { id, route, prepare, outbox: Rc::clone(&self.outbox) });
        let inlets = inputs.map(|rows| Inlet::new(0, rows, None)).collect();
        let sending = agenda.launch(Harness::new(sender, inlets, from, Rc::clone(meter)).on_behalf());
        if !receives {
            return Inlet { _source: Some(Box::new(sending)), ..Inlet::new(0, Subscription::closed(), None) };
        }
        let receiver = Rc::new(RefCell::new(Receiver::new(self.channel.workers())));
        self.receivers.insert(id, Rc::downgrade(&receiver));
        let subscription = receiver.borrow().outlet.subscribe(from);
        Inlet { port: 0, subscription, prepare: None, _source: Some(Box::new((sending, receiver))) }
    }

    /// Forgets the exchanges whose inlets are gone. What still comes for them is ignored.
    pub(crate) fn forget_closed(&mut self) {
        self.receivers.retain(|_, receiver| receiver.strong_count() > 0);
    }

    pub(crate) fn receive(&mut self) {
        self.early.extend(std::iter::from_fn(|| self.channel.receive()));
        while let Some(bundle) = self.early.pop_front_if(|bundle| bundle.opened <= self.opened) {
            let receiver = |id| self.receivers.get(&id).and_then(Weak::upgrade);
            for (id, time, share) in bundle.shares {
                if let Some(receiver) = receiver(id) {
                    receiver.borrow_mut().take(time, share);
                }
            }
            for &(id, frontier) in &*bundle.frontiers {
                receiver(id).inspect(|receiver| receiver.borrow_mut().advance(bundle.sender, frontier));
            }
        }
    }

    pub(crate) fn send(&mut self) {
        let outbox = &mut *self.outbox.borrow_mut();
        let frontiers: Arc<[_]> = outbox.frontiers.drain(..).collect();
        for (worker, shares) in outbox.shares.iter_mut().enumerate() {
            if !(shares.is_empty() && frontiers.is_empty()) {
                let (shares, frontiers) = (std::mem::take(shares), Arc::clone(&frontiers));
                self.channel.send(worker, Bundle { sender: self.worker, opened: self.opened, shares, frontiers });
            }
        }
    }
}

impl Outbox {
    pub(super) fn workers(&self) -> usize {
        self.shares.len()
    }

    pub(super) fn send(&mut self, worker: usize, exchange: ExchangeId, time: CommitTime, share: Share) {
        self.shares[worker].push((exchange, time, share));
    }

    pub(super) fn advance(&mut self, exchange: ExchangeId, frontier: CommitTime) {
        self.frontiers.push((exchange, frontier));
    }
}
