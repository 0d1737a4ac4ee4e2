//! Sends rows to the workers that they belong on, and reports when all the rows of a time have arrived.
//!
//! Each worker follows its rows with its frontier. So once every worker's frontier has passed a time, that time's rows
//! are all here. That is the whole protocol, since plans have no cycles. A receiver hears of its own process's workers
//! as one, through the [`FrontierBoard`](super::FrontierBoard).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Among, AssignedWorker, Route};
use deltaflow_model::{Chunk, CommitTime, prefetch};
use serde::{Deserialize, Serialize};

use super::{Credit, Outlet};
use crate::PIECE_WEIGHT;
use crate::buffer::BufferPool;
use crate::operators::{Intake, PhysicalOperator, Pieces, Preparation};

/// The largest weight of one message. It is 32 MiB of wide rows, or more narrow ones than a worker has in a usual tick.
const MESSAGE_WEIGHT: usize = 16 * PIECE_WEIGHT;

/// Exchanges are numbered as they are opened, which every worker does in the same order.
pub(super) type ExchangeId = u64;

/// An exchange, and those who must be told when it advances.
#[derive(Clone, Copy)]
pub(super) struct ExchangeReaders {
    pub(super) id: ExchangeId,
    /// The only workers that have a receiver, unless all have.
    pub(super) only: Option<AssignedWorker>,
}

/// The operator that divides one worker's rows among all workers.
pub(super) struct Sender {
    pub(super) id: ExchangeId,
    pub(super) route: Route,
    pub(super) among: Among,
    pub(super) prepare: Preparation,
    pub(super) outbox: Rc<RefCell<WorkerOutbox>>,
}

/// Gathers the rows that all workers send to this one.
pub(super) struct Receiver {
    /// The least frontier of this process's workers.
    local_frontier: CommitTime,
    /// The frontier of each worker of the other processes.
    remote_frontiers: Vec<CommitTime>,
    /// Rows that are held back, so that the operator gets one chunk and not one from each worker.
    held: Vec<(CommitTime, SharedRows)>,
    held_rows: usize,
    held_bytes: usize,
    /// The bytes that all this worker's receivers hold back. Those are outside the pool, and cannot spill.
    held_by_all: Rc<Cell<usize>>,
    pool: Arc<BufferPool>,
    pub(super) outlet: Outlet,
}

/// The rows that one worker's senders have queued for other workers, and the state of backpressure from those workers.
pub(super) struct WorkerOutbox {
    /// The rows for each worker.
    rows: Vec<Vec<(ExchangeId, CommitTime, SharedRows)>>,
    /// How much more each worker may be sent.
    credits: Vec<Credit>,
    /// By exchange and worker, the time from which a receiver is full. Those that have room are left out.
    full_from: BTreeMap<(ExchangeId, usize), CommitTime>,
}

/// One worker's rows, among all that were sent at once. Within a process they are not copied until they arrive.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Chunk", into = "Chunk")]
pub(super) struct SharedRows {
    sent: Arc<Chunk>,
    rows: Range<usize>,
    /// The memory that all the rows which were sent take. To find it again would be to wait for another core's cache.
    sent_bytes: usize,
}

impl PhysicalOperator for Sender {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let rows = Chunk::concat(&changes[0]);
        match rows.heap_weight() > MESSAGE_WEIGHT {
            true => rows.pieces(MESSAGE_WEIGHT).for_each(|piece| self.send(time, piece)),
            false => self.send(time, rows),
        }
        Box::new(std::iter::empty())
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }

    /// Any chunk may have rows for any worker, so the fullest receiver decides.
    fn full_from(&self) -> CommitTime {
        let outbox = self.outbox.borrow();
        if outbox.credits.iter().any(Credit::is_exhausted) {
            return CommitTime::default();
        }
        let receivers = outbox.full_from.range((self.id, 0)..(self.id + 1, 0));
        receivers.map(|(_, &time)| time).min().unwrap_or(CommitTime::END)
    }
}

impl Sender {
    fn send(&self, time: CommitTime, rows: Chunk) {
        let outbox = &mut *self.outbox.borrow_mut();
        let (sent, shares) = self.route.partition(&(self.prepare)(rows), self.among);
        let all = SharedRows::from(sent);
        for (worker, rows) in shares {
            let rows = SharedRows { rows, ..all.clone() };
            outbox.credits[worker].spend(rows.bytes());
            outbox.rows[worker].push((self.id, time, rows));
        }
    }
}

impl Receiver {
    pub(super) fn new(remote_workers: usize, pool: &Arc<BufferPool>, held_by_all: &Rc<Cell<usize>>) -> Self {
        Self {
            local_frontier: CommitTime::default(),
            remote_frontiers: vec![CommitTime::default(); remote_workers],
            held: Vec::new(),
            held_rows: 0,
            held_bytes: 0,
            held_by_all: Rc::clone(held_by_all),
            pool: Arc::clone(pool),
            outlet: Outlet::default(),
        }
    }

    pub(super) fn take(&mut self, time: CommitTime, rows: SharedRows) {
        self.held_rows += rows.rows.len();
        // Each worker's part keeps the whole chunk in memory.
        self.held_bytes += rows.sent_bytes;
        self.held_by_all.update(|bytes| bytes + rows.sent_bytes);
        self.held.push((time, rows));
        let is_crowded = self.held_by_all.get() >= self.pool.limit_bytes() / 2;
        if self.held_rows >= PIECE_WEIGHT || self.held_bytes >= self.pool.queue_bytes() || is_crowded {
            self.pass_on();
        }
    }

    /// Records the `frontier` of one `remote` worker, or else of this process.
    pub(super) fn advance(&mut self, remote: Option<usize>, frontier: CommitTime) {
        // Two workers may tell of the process's frontier, and the later news may come first.
        let known = remote.map_or(&mut self.local_frontier, |remote| &mut self.remote_frontiers[remote]);
        *known = frontier.max(*known);
        let least = self.remote_frontiers.iter().copied().fold(self.local_frontier, CommitTime::min);
        if least > self.outlet.frontier() {
            self.pass_on();
            self.outlet.advance_to(least);
        }
    }

    fn pass_on(&mut self) {
        self.held.iter().for_each(|(_, part)| prefetch(&*part.sent));
        self.held.sort_by_key(|&(time, _)| time);
        for at_one_time in self.held.chunk_by(|(this, _), (that, _)| this == that) {
            let parts = at_one_time.iter().map(|(_, part)| (&*part.sent, part.rows.clone()));
            self.outlet.send(at_one_time[0].0, &self.pool.hold(Chunk::concat_slices(parts)));
        }
        self.held.clear();
        self.held_rows = 0;
        self.held_by_all.update(|bytes| bytes - self.held_bytes);
        self.held_bytes = 0;
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.held_by_all.update(|bytes| bytes - self.held_bytes);
    }
}

impl WorkerOutbox {
    pub(super) fn new(workers: usize, window_bytes: usize) -> Self {
        Self {
            rows: vec![Vec::new(); workers],
            credits: vec![Credit::new(window_bytes); workers],
            full_from: BTreeMap::new(),
        }
    }

    /// The rows for `worker`, and the marker that is to follow them if one is due.
    pub(super) fn take_rows(&mut self, worker: usize) -> (Vec<(ExchangeId, CommitTime, SharedRows)>, Option<u64>) {
        (std::mem::take(&mut self.rows[worker]), self.credits[worker].take_marker())
    }

    /// Records which of `worker`'s receivers are full, and its `echo` of a credit marker.
    pub(super) fn hear_from(&mut self, worker: usize, full_from: &[(ExchangeId, CommitTime)], echo: Option<u64>) {
        for &(exchange, time) in full_from {
            match time {
                CommitTime::END => self.full_from.remove(&(exchange, worker)),
                time => self.full_from.insert((exchange, worker), time),
            };
        }
        echo.into_iter().for_each(|marker| self.credits[worker].restore(marker));
    }
}

impl SharedRows {
    fn bytes(&self) -> usize {
        self.sent_bytes * self.rows.len() / self.sent.len().max(1)
    }
}

impl From<Chunk> for SharedRows {
    fn from(rows: Chunk) -> Self {
        Self { rows: 0..rows.len(), sent_bytes: rows.heap_bytes(), sent: Arc::new(rows) }
    }
}

impl From<SharedRows> for Chunk {
    fn from(part: SharedRows) -> Self {
        part.sent.slice(part.rows)
    }
}
