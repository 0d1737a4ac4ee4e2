//! Carries all of a worker's exchanges: through shared memory within a process, and on one of timely's channels beyond.
//!
//! What a sweep has for another worker goes as one message, however many exchanges it concerns. Within a process, rows
//! are left for their receiver without waking it, since it can seldom use them before their time is complete. An
//! exchange still has a frontier of its own, so a slow one holds back no other.
//!
//! Backpressure crosses it in two ways. A receiver whose operator's queue is full says so, and then the senders of that
//! one exchange wait. And each pair of workers has a window of [`Credit`](super::Credit), which bounds what is in
//! flight meanwhile.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_ir::{AssignedWorker, Place, Route};
use deltaflow_model::CommitTime;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::exchange::{ExchangeId, ExchangeReaders, Receiver, Sender, SharedRows, WorkerOutbox};
use super::{Channel, FrontierPosts, Harness, Inlet, LocalWorkers, Meter, Scheduler, Subscription};
use crate::buffer::BufferPool;
use crate::operators::Preparation;

/// One worker's end of all exchanges.
pub(crate) struct Multiplexer {
    worker: usize,
    place: Place,
    local: Arc<LocalWorkers>,
    /// The channel to the workers of other processes.
    channel: Channel<ExchangeBatch>,
    frontiers: FrontierPosts<ExchangeReaders>,
    pool: Arc<BufferPool>,
    outbox: Rc<RefCell<WorkerOutbox>>,
    receivers: HashMap<ExchangeId, Weak<RefCell<Receiver>>>,
    /// The bytes that all the receivers hold back.
    held_bytes: Rc<Cell<usize>>,
    /// The receivers that have just been sent rows or are full, each with what the senders were last told of it.
    watched: BTreeMap<ExchangeId, CommitTime>,
    /// For each worker, its latest marker, until that has been echoed.
    echoes: Vec<Option<u64>>,
    opened: ExchangeId,
    /// Batches that wait until this worker has opened as many exchanges as the sender of the first had.
    early: VecDeque<ExchangeBatch>,
}

/// The message that one worker sends to another after a sweep of its operators.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ExchangeBatch {
    sender: usize,
    opened: ExchangeId,
    rows: Vec<(ExchangeId, CommitTime, SharedRows)>,
    /// The frontiers that have moved: within a process those of all its workers together, and otherwise the sender's.
    frontiers: Vec<(ExchangeId, CommitTime)>,
    /// Each change in the time from which one of the sender's receivers is full.
    full_from: Vec<(ExchangeId, CommitTime)>,
    marker: Option<u64>,
    echo: Option<u64>,
}

impl Multiplexer {
    pub(crate) fn new(
        worker: usize,
        place: Place,
        local: &Arc<LocalWorkers>,
        channel: Channel<ExchangeBatch>,
        pool: &Arc<BufferPool>,
    ) -> Self {
        let workers = channel.workers();
        // What a worker has in flight to all the others together is at most a quarter as much as its queues hold.
        let window_bytes = pool.queue_bytes().min(pool.limit_bytes() / 4 / workers);
        Self {
            worker,
            place,
            local: Arc::clone(local),
            channel,
            frontiers: FrontierPosts::new(worker - local.indexes.start),
            pool: Arc::clone(pool),
            outbox: Rc::new(RefCell::new(WorkerOutbox::new(workers, window_bytes))),
            receivers: HashMap::default(),
            held_bytes: Rc::default(),
            watched: BTreeMap::new(),
            echoes: vec![None; workers],
            opened: 0,
            early: VecDeque::new(),
        }
    }

    pub(crate) fn has_peers(&self) -> bool {
        self.workers() > 1
    }

    /// The number of workers in the replica.
    pub(crate) fn workers(&self) -> usize {
        self.channel.workers()
    }

    pub(crate) fn is_assigned(&self, assigned: AssignedWorker) -> bool {
        assigned.includes(self.worker, self.workers())
    }

    /// Prepares the changes of `inputs` for an operator, whose `meter` is charged, and brings each to the operator's
    /// instance on the worker that `route` names. Changes come at `from` and later, until the inlet is dropped.
    pub(crate) fn open(
        &mut self,
        scheduler: &mut Scheduler,
        inputs: impl Iterator<Item = Rc<Subscription>>,
        (route, prepare): (Route, Preparation),
        meter: &Rc<Meter>,
        from: CommitTime,
    ) -> Inlet {
        let id = self.opened;
        self.opened += 1;
        let only = route.assigned_worker();
        let frontier = self.frontiers.open(ExchangeReaders { id, only });
        let among = self.place.workers(self.workers());
        let sender = Box::new(Sender { id, route, among, prepare, outbox: Rc::clone(&self.outbox) });
        let inlets = inputs.map(|rows| Inlet::new(0, rows, None)).collect();
        let sending = scheduler.launch(Harness::on_behalf(sender, inlets, Rc::clone(meter)).posting(frontier));
        if only.is_some_and(|only| !self.is_assigned(only)) {
            return Inlet::new(0, Subscription::closed().owning(sending), None);
        }
        let remote_workers = self.workers() - self.local.indexes.len();
        let receiver = Rc::new(RefCell::new(Receiver::new(remote_workers, &self.pool, &self.held_bytes)));
        self.receivers.insert(id, Rc::downgrade(&receiver));
        let subscription = receiver.borrow().outlet.subscribe(from);
        Inlet::new(0, subscription.owning((sending, receiver)), None)
    }

    /// Forgets the exchanges whose inlets are gone. Later messages for them are ignored.
    pub(crate) fn forget_closed(&mut self) {
        self.receivers.retain(|_, receiver| receiver.strong_count() > 0);
    }

    /// Hands what other workers have sent to the receivers.
    pub(crate) fn receive(&mut self) {
        self.early.extend(self.local.batches_for(self.worker).lock().drain(..));
        self.early.extend(std::iter::from_fn(|| self.channel.receive()));
        while let Some(batch) = self.early.pop_front_if(|batch| batch.opened <= self.opened) {
            let receiver = |id| self.receivers.get(&id).and_then(Weak::upgrade);
            for (id, time, rows) in batch.rows {
                if let Some(receiver) = receiver(id) {
                    receiver.borrow_mut().take(time, rows);
                    self.watched.entry(id).or_insert(CommitTime::END);
                }
            }
            let remote = self.remote_index(batch.sender);
            for (id, frontier) in batch.frontiers {
                receiver(id).inspect(|receiver| receiver.borrow_mut().advance(remote, frontier));
            }
            self.outbox.borrow_mut().hear_from(batch.sender, &batch.full_from, batch.echo);
            self.echoes[batch.sender] = batch.marker.or(self.echoes[batch.sender]);
        }
    }

    /// Sends what the last sweep has left for other workers.
    pub(crate) fn send(&mut self) {
        let full_from = self.changes_in_fullness();
        let own = if self.workers() > self.local.indexes.len() { self.frontiers.own() } else { Vec::new() };
        for worker in 0..self.workers() {
            let (rows, marker) = self.outbox.borrow_mut().take_rows(worker);
            let echo = self.echoes[worker].take();
            let frontiers = if self.local.indexes.contains(&worker) { &[] } else { &own[..] };
            let batch = self.batch_of_frontiers(worker, frontiers);
            self.deliver(worker, ExchangeBatch { rows, full_from: full_from.clone(), marker, echo, ..batch });
        }
        if !self.frontiers.is_empty() {
            let reached = self.frontiers.post(&mut self.local.board.lock());
            for worker in self.local.indexes.clone().filter(|_| !reached.is_empty()) {
                self.deliver(worker, self.batch_of_frontiers(worker, &reached));
            }
        }
    }

    /// A batch with those of the `frontiers` that concern a `worker`.
    fn batch_of_frontiers(&self, worker: usize, frontiers: &[(ExchangeReaders, CommitTime)]) -> ExchangeBatch {
        let frontiers = frontiers
            .iter()
            .filter(|(readers, _)| readers.only.is_none_or(|only| only.includes(worker, self.workers())));
        ExchangeBatch {
            sender: self.worker,
            opened: self.opened,
            frontiers: frontiers.map(|&(readers, frontier)| (readers.id, frontier)).collect(),
            ..ExchangeBatch::default()
        }
    }

    /// Sends a `worker` its `batch`, unless that is empty.
    fn deliver(&mut self, worker: usize, batch: ExchangeBatch) {
        let is_urgent =
            !batch.frontiers.is_empty() || !batch.full_from.is_empty() || batch.marker.or(batch.echo).is_some();
        if !is_urgent && batch.rows.is_empty() {
            return;
        } else if !self.local.indexes.contains(&worker) {
            return self.channel.send(worker, batch);
        }
        self.local.batches_for(worker).lock().push(batch);
        if is_urgent {
            self.local.wake(worker);
        }
    }

    /// The position of a `worker` among those of other processes, if it is one of them.
    fn remote_index(&self, worker: usize) -> Option<usize> {
        let local = &self.local.indexes;
        (!local.contains(&worker)).then(|| if worker < local.start { worker } else { worker - local.len() })
    }

    /// What the senders must be told about the watched receivers. In an ordinary tick that is nothing.
    fn changes_in_fullness(&mut self) -> Vec<(ExchangeId, CommitTime)> {
        let mut changes = Vec::new();
        self.watched.retain(|&id, told| {
            let receiver = self.receivers.get(&id).and_then(Weak::upgrade);
            let full_from = receiver.map_or(CommitTime::END, |receiver| receiver.borrow().outlet.full_from());
            if full_from != std::mem::replace(told, full_from) {
                changes.push((id, full_from));
            }
            full_from != CommitTime::END
        });
        changes
    }
}
