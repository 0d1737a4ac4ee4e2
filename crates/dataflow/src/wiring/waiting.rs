//! The changes at one time that an operator has yet to take in.
//!
//! A tick's worth is taken whole. A new view's content, or what a change to a much-joined row brings, can be a
//! thousand times that. It is taken in parts, and as it comes, so that it neither piles up nor keeps the worker.

use std::collections::VecDeque;

use deltaflow_model::Chunk;

use crate::PIECE_WEIGHT;

const PART_WEIGHT: usize = 2 * PIECE_WEIGHT;

pub(super) struct Waiting {
    ports: usize,
    /// Each with the input that it is for.
    arrived: VecDeque<(usize, Chunk)>,
    arrived_weight: usize,
    /// Set aside from the parts taken so far, since the additions that they undo may be yet to come.
    retractions: VecDeque<(usize, Chunk)>,
}

impl Waiting {
    pub(super) fn new(ports: usize) -> Self {
        Self { ports, arrived: VecDeque::new(), arrived_weight: 0, retractions: VecDeque::new() }
    }

    pub(super) fn push(&mut self, port: usize, changes: Chunk) {
        self.arrived_weight += changes.heap_weight();
        self.arrived.push_back((port, changes));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.arrived.is_empty() && self.retractions.is_empty()
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.arrived.iter().chain(&self.retractions).map(|(_, chunk)| chunk.heap_bytes()).sum()
    }

    /// By port.
    pub(super) fn take_all(&mut self) -> Vec<Vec<Chunk>> {
        let mut changes = vec![Vec::new(); self.ports];
        self.arrived.drain(..).chain(self.retractions.drain(..)).for_each(|(port, chunk)| changes[port].push(chunk));
        self.arrived_weight = 0;
        changes
    }

    /// By port. Nothing, if there is little so far and more may come.
    pub(super) fn take_part(&mut self, is_complete: bool) -> Option<Vec<Vec<Chunk>>> {
        if self.arrived_weight <= 2 * PART_WEIGHT {
            if !is_complete {
                return None;
            } else if self.retractions.is_empty() {
                return Some(self.take_all());
            }
        }
        let mut part = vec![Vec::new(); self.ports];
        let mut weight = 0;
        while weight < PART_WEIGHT {
            if let Some((port, chunk)) = self.arrived.pop_front() {
                self.arrived_weight -= chunk.heap_weight();
                weight += chunk.heap_weight();
                let [additions, retractions] =
                    [1, -1].map(|sign| chunk.filter(|row| chunk.diffs()[row].signum() == sign));
                part[port].push(additions);
                self.retractions.extend(Some((port, retractions)).filter(|(_, retractions)| !retractions.is_empty()));
            } else if let Some((port, chunk)) = self.retractions.pop_front() {
                weight += chunk.heap_weight();
                part[port].push(chunk);
            } else {
                break;
            }
        }
        Some(part)
    }
}
