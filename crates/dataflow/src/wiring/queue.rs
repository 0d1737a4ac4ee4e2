//! The changes that an operator has yet to take in, and the parts in which it gets them.
//!
//! An ordinary tick's changes are taken in one part. A new view's input, or what a change to a much-joined row brings,
//! can be a thousand times as much, and is taken in many, so that no step is long or large.
//!
//! Changes from several workers arrive in any order, so a retraction may come before the addition that it undoes. For
//! operators that cannot have that, the retractions of a time are set aside until all its additions have been taken:
//!
//! ```text
//! arrived:  [-a +b] [+a +c] [-b +d] (the time is complete)
//! parts:    [+b +a +c] [+d -a -b]
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use super::Scrambler;
use crate::buffer::{Buffer, BufferPool};

/// No chunk is cut into lighter pieces than this, which is 64 KiB at most. They would cost more time than their rows do.
const MIN_PIECE_WEIGHT: usize = 256;

/// An operator's input, by time.
#[derive(Default)]
pub(super) struct InputQueue {
    times: BTreeMap<CommitTime, QueuedTime>,
    bytes: usize,
}

/// The changes at one time. Each is paired with the index of the inlet that it came by.
#[derive(Default)]
struct QueuedTime {
    arrived: VecDeque<(usize, Arc<Buffer>)>,
    arrived_weight: usize,
    /// The retractions that were set aside. They have been prepared already.
    retractions: VecDeque<(usize, Arc<Buffer>)>,
}

/// How to make the next part of the earliest time.
#[derive(Clone, Copy)]
pub(super) struct PartSize {
    /// The part ends with the chunk that brings it to this weight.
    pub(super) weight: usize,
    /// Whether a chunk that is much heavier than that is cut first.
    pub(super) cuts_chunks: bool,
    /// Whether retractions are set aside, unless the part is all that there is at its time.
    pub(super) additions_first: bool,
    /// Whether nothing more will arrive at the time.
    pub(super) is_complete: bool,
}

impl PartSize {
    /// The pieces that should take the place of `buffer`, or none if it is to be taken as it is.
    fn pieces_of(self, buffer: &Buffer) -> &[Arc<Buffer>] {
        let weight = self.weight.max(MIN_PIECE_WEIGHT);
        if self.cuts_chunks && buffer.weight() > 2 * weight { buffer.pieces(weight) } else { &[] }
    }
}

impl InputQueue {
    pub(super) fn push(&mut self, time: CommitTime, inlet: usize, buffer: Arc<Buffer>) {
        let pending = self.times.entry(time).or_default();
        self.bytes += buffer.bytes();
        pending.arrived_weight += buffer.weight();
        pending.arrived.push_back((inlet, buffer));
    }

    /// Adds prepared changes that are not taken until `time` is complete.
    pub(super) fn set_aside(&mut self, time: CommitTime, inlet: usize, buffer: Arc<Buffer>) {
        self.bytes += buffer.bytes();
        self.times.entry(time).or_default().retractions.push_back((inlet, buffer));
    }

    /// Puts the changes of the earliest time in the order of their inlets.
    pub(super) fn sort_earliest_by_inlet(&mut self) {
        if let Some(pending) = self.times.values_mut().next() {
            pending.arrived.make_contiguous().sort_by_key(|&(inlet, _)| inlet);
        }
    }

    /// Adds `rows` in pieces, each at a random place among the changes that have arrived at `time`.
    pub(super) fn push_scrambled(
        &mut self,
        time: CommitTime,
        inlet: usize,
        rows: &Chunk,
        scrambler: &Scrambler,
        pool: &Arc<BufferPool>,
    ) {
        let others = self.times.get(&time).map_or(0, |pending| pending.arrived.len());
        for piece in scrambler.cut(rows, others) {
            self.push(time, inlet, pool.hold(piece));
            let arrived = &mut self.times.get_mut(&time).expect("a piece was just added").arrived;
            let last = arrived.len() - 1;
            arrived.swap(last, scrambler.place_among(last));
        }
    }

    /// The size that the changes would have in memory.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn earliest(&self) -> Option<CommitTime> {
        self.times.keys().next().copied()
    }

    /// The weight of what has arrived at the earliest time and has not been taken or set aside.
    pub(super) fn earliest_weight(&self) -> usize {
        self.times.values().next().map_or(0, |pending| pending.arrived_weight)
    }

    /// The changes of the earliest time that came by the `wanted` inlets, unless they weigh more than `max_weight`.
    pub(super) fn peek_earliest(&self, wanted: impl Fn(usize) -> bool, max_weight: usize) -> Option<Vec<Chunk>> {
        let pending = self.times.values().next()?;
        let buffers = pending.arrived.iter().chain(&pending.retractions).filter(|(inlet, _)| wanted(*inlet));
        let weight: usize = buffers.clone().map(|(_, buffer)| buffer.weight()).sum();
        (weight <= max_weight).then(|| buffers.map(|(_, buffer)| buffer.read()).collect())
    }

    /// Takes a part of the earliest time's changes, each with its inlet and as `prepare` makes it. The chunks that it
    /// was made from are added to `shared`, and other operators need not read them again while they are held.
    pub(super) fn take_part(
        &mut self,
        size: PartSize,
        prepare: impl Fn(usize, Chunk) -> Chunk,
        pool: &Arc<BufferPool>,
        shared: &mut Vec<Arc<Chunk>>,
    ) -> Vec<(usize, Chunk)> {
        let mut earliest = self.times.first_entry().expect("some changes are waiting");
        let pending = earliest.get_mut();
        // A time that is only a little too large is still taken whole, which saves the operator a step.
        let is_all = size.is_complete && pending.retractions.is_empty() && pending.arrived_weight <= 2 * size.weight;
        let mut part = Vec::new();
        let mut weight = 0;

        while (is_all || weight < size.weight)
            && let Some((inlet, buffer)) = pending.arrived.pop_front()
        {
            self.bytes -= buffer.bytes();
            pending.arrived_weight -= buffer.weight();
            if let pieces @ [_, ..] = size.pieces_of(&buffer) {
                for piece in pieces.iter().rev() {
                    self.bytes += piece.bytes();
                    pending.arrived_weight += piece.weight();
                    pending.arrived.push_front((inlet, Arc::clone(piece)));
                }
                continue;
            }
            weight += buffer.weight();
            let rows = buffer.read_shared();
            let changes = prepare(inlet, Chunk::clone(&rows));
            shared.push(rows);
            if is_all || !size.additions_first || changes.diffs().iter().all(|&diff| diff > 0) {
                part.push((inlet, changes));
                continue;
            }
            part.push((inlet, changes.filter(|row| changes.diffs()[row] > 0)));
            let retractions = pool.hold(changes.filter(|row| changes.diffs()[row] < 0));
            self.bytes += retractions.bytes();
            pending.retractions.push_back((inlet, retractions));
        }

        let has_all_additions = size.is_complete && pending.arrived.is_empty();
        while let Some((inlet, buffer)) =
            pending.retractions.pop_front_if(|_| has_all_additions && weight < size.weight)
        {
            self.bytes -= buffer.bytes();
            if let pieces @ [_, ..] = size.pieces_of(&buffer) {
                for piece in pieces.iter().rev() {
                    self.bytes += piece.bytes();
                    pending.retractions.push_front((inlet, Arc::clone(piece)));
                }
                continue;
            }
            weight += buffer.weight();
            part.push((inlet, buffer.read()));
        }

        pending.arrived.iter().chain(&pending.retractions).take(part.len()).for_each(|(_, next)| next.prefetch());
        if pending.arrived.is_empty() && pending.retractions.is_empty() {
            earliest.remove();
        }
        part
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryBudget;

    #[test]
    fn a_heavy_chunk_is_cut_into_light_parts_whose_retractions_still_come_last() {
        let pool = BufferPool::for_worker(&MemoryBudget::unbounded(), 1);
        let rows = Chunk::new(vec![Vec::from_iter(0..8000).into()], (0..8000).map(|row| row % 2 * 2 - 1).collect());
        let mut queue = InputQueue::default();
        queue.set_aside(CommitTime(1), 0, pool.hold(rows.filter(|row| row < 4000 && row % 2 == 0)));
        queue.push(CommitTime(1), 0, pool.hold(rows.filter(|row| row >= 4000 || row % 2 == 1)));

        let size = PartSize { weight: MIN_PIECE_WEIGHT, cuts_chunks: true, additions_first: true, is_complete: true };
        let mut taken = Vec::new();
        while queue.earliest().is_some() {
            taken.extend(queue.take_part(size, |_, rows| rows, &pool, &mut Vec::new()).into_iter().map(|(_, it)| it));
        }
        assert!(taken.iter().all(|chunk| chunk.len() <= MIN_PIECE_WEIGHT));
        let all = Chunk::concat(&taken);
        assert!(all.diffs().is_sorted_by(|this, next| this >= next));
        assert_eq!((all.len(), all.checksum(), queue.bytes()), (rows.len(), rows.checksum(), 0));
    }
}
