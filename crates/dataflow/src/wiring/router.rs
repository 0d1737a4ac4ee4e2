//! Sends rows to the workers that they belong on.

use std::rc::Weak;
use std::time::Instant;

use deltaflow_model::Chunk;
use deltaflow_plan::Route;
use timely::communication::Push;
use timely::dataflow::channels::Message;
use timely::dataflow::channels::pushers::exchange::Distributor;
use timely::progress::Stamp;

use super::Meter;
use crate::operators::Preparation;

/// The sending side of an exchange. It runs as the operator upstream emits.
pub(crate) struct Router {
    pub(super) route: Route,
    pub(super) prepare: Preparation,
    pub(super) worker: usize,
    /// That of the receiving node, which pays for this work, and is gone once it has been dropped.
    pub(super) meter: Weak<Meter>,
}

impl Distributor<Vec<Chunk>> for Router {
    fn partition<T: Clone, P: Push<Message<T, Vec<Chunk>>>>(
        &mut self,
        chunks: &mut Vec<Chunk>,
        stamp: &Stamp<T>,
        workers: &mut [P],
    ) {
        let (chunks, began) = (std::mem::take(chunks), Instant::now());
        let Some(meter) = self.meter.upgrade() else { return };
        let count = workers.len();
        let mut send = |worker: usize, share: Chunk| {
            if !share.is_empty() {
                Message::push_at(&mut vec![share], stamp.clone(), &mut workers[worker]);
            }
        };
        for chunk in chunks.into_iter().map(&self.prepare) {
            match &self.route {
                Route::Stay => send(self.worker, chunk),
                Route::All => (0..count).for_each(|worker| send(worker, chunk.clone())),
                Route::Hash(columns) => partition(&chunk, columns, count).for_each(|(worker, rows)| send(worker, rows)),
            }
        }
        meter.charge(began, 0);
    }

    fn flush<T: Clone, P: Push<Message<T, Vec<Chunk>>>>(&mut self, _: &Stamp<T>, _: &mut [P]) {}
}

/// Each worker's share of `rows`, by a hash of `columns`, in their order. With no columns, the first gets them all.
pub(crate) fn partition(rows: &Chunk, columns: &[usize], workers: usize) -> impl Iterator<Item = (usize, Chunk)> {
    let mut shares = vec![Vec::new(); workers];
    if workers == 1 || columns.is_empty() {
        shares[0].extend(rows.positions());
    } else {
        shares.iter_mut().for_each(|share| share.reserve(rows.len() * 5 / 4 / workers));
        for (row, hash) in rows.positions().zip(rows.hashes(columns.iter().copied())) {
            shares[(usize::from(hash as u16) * workers) >> u16::BITS].push(row);
        }
    }
    let share =
        move |positions: &[u32]| if positions.len() == rows.len() { rows.clone() } else { rows.gather(positions) };
    let shares = shares.into_iter().enumerate().filter(|(_, positions)| !positions.is_empty());
    shares.map(move |(worker, positions)| (worker, share(&positions)))
}
