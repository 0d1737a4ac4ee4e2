//! Sends rows to the workers that they belong on, and says when all of a time's have come.
//!
//! Each worker follows its rows with its frontier, on a channel that keeps their order. So once every worker's
//! frontier has passed a time, that time's rows are all here. That is the whole protocol, since plans have no cycles.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Among, Route};
use deltaflow_model::{Chunk, CommitTime, ranges_within};
use serde::{Deserialize, Serialize};

use super::Outlet;
use super::switchboard::{ExchangeId, Outbox};
use crate::PIECE_WEIGHT;
use crate::operators::{Intake, PhysicalOperator, Pieces, Preparation};

/// Rows may be very long, and what is held here is charged to nobody.
const MAX_HELD_BYTES: usize = 16 << 20;
/// What is sent at once weighs no more: 32 MiB of wide rows, or more narrow ones than a worker has in an ordinary tick.
const MESSAGE_WEIGHT: usize = 16 * PIECE_WEIGHT;

/// One worker's rows, among all that were sent at once. Within a process they are not copied until they arrive.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Chunk", into = "Chunk")]
pub(super) struct Share {
    sent: Arc<Chunk>,
    rows: Range<usize>,
}

pub(super) struct Sender {
    pub(super) id: ExchangeId,
    pub(super) route: Route,
    pub(super) prepare: Preparation,
    pub(super) outbox: Rc<RefCell<Outbox>>,
}

pub(super) struct Receiver {
    /// Each worker's.
    frontiers: Vec<CommitTime>,
    /// Put off, so that the operator gets one chunk and not one from each worker.
    held: Vec<(CommitTime, Share)>,
    held_rows: usize,
    held_bytes: usize,
    pub(super) outlet: Outlet,
}

impl Sender {
    fn send(&self, time: CommitTime, rows: Chunk) {
        let outbox = &mut *self.outbox.borrow_mut();
        let (sent, shares) = self.route.partition(&(self.prepare)(rows), Among::Workers(outbox.workers()));
        let sent = Arc::new(sent);
        for (worker, rows) in shares {
            outbox.send(worker, self.id, time, Share { sent: Arc::clone(&sent), rows });
        }
    }
}

impl PhysicalOperator for Sender {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let changes = &changes[0];
        for group in ranges_within(MESSAGE_WEIGHT, changes.iter().map(Chunk::heap_weight)) {
            match &changes[group] {
                [large] if large.heap_weight() > MESSAGE_WEIGHT => {
                    large.pieces(MESSAGE_WEIGHT).for_each(|piece| self.send(time, piece));
                }
                group => self.send(time, Chunk::concat(group)),
            }
        }
        Box::new(std::iter::empty())
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.outbox.borrow_mut().advance(self.id, frontier);
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }
}

impl Receiver {
    pub(super) fn new(workers: usize) -> Self {
        let frontiers = vec![CommitTime::default(); workers];
        Self { frontiers, held: Vec::new(), held_rows: 0, held_bytes: 0, outlet: Outlet::default() }
    }

    pub(super) fn take(&mut self, time: CommitTime, share: Share) {
        self.held_rows += share.rows.len();
        self.held_bytes += share.sent.heap_bytes() * share.rows.len() / share.sent.len().max(1);
        self.held.push((time, share));
        if self.held_rows >= PIECE_WEIGHT || self.held_bytes >= MAX_HELD_BYTES {
            self.pass_on();
        }
    }

    pub(super) fn advance(&mut self, worker: usize, frontier: CommitTime) {
        self.frontiers[worker] = frontier;
        if self.frontiers.iter().all(|&frontier| frontier > self.outlet.frontier()) {
            self.pass_on();
            self.outlet.advance_to(*self.frontiers.iter().min().expect("there is a worker"));
        }
    }

    fn pass_on(&mut self) {
        self.held.sort_by_key(|&(time, _)| time);
        for shares in self.held.chunk_by(|(this, _), (that, _)| this == that) {
            let parts = shares.iter().map(|(_, share)| (&*share.sent, share.rows.clone()));
            self.outlet.send(shares[0].0, &Chunk::concat_slices(parts));
        }
        self.held.clear();
        (self.held_rows, self.held_bytes) = (0, 0);
    }
}

impl From<Chunk> for Share {
    fn from(rows: Chunk) -> Self {
        Self { rows: 0..rows.len(), sent: Arc::new(rows) }
    }
}

impl From<Share> for Chunk {
    fn from(share: Share) -> Self {
        share.sent.slice(share.rows)
    }
}
