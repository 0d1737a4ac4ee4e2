//! The ticks that one witness holds, and the rules by which they change. No disk or socket in here.

use std::collections::VecDeque;

use bytes::Bytes;
use deltaflow_log::TickIndex;
use serde::{Deserialize, Serialize};

#[derive(Default)]
pub(crate) struct TickLedger {
    first: TickIndex,
    ticks: VecDeque<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum LedgerEntry {
    Hold(TickIndex, Bytes),
    TrimBefore(TickIndex),
}

impl TickLedger {
    pub(super) fn first(&self) -> TickIndex {
        self.first
    }

    pub(super) fn head(&self) -> TickIndex {
        self.first + self.ticks.len() as TickIndex
    }

    pub(super) fn last(&self) -> Option<&Bytes> {
        self.ticks.back()
    }

    /// Nothing, unless the tick at `from` is held.
    pub(super) fn starting_at(&self, from: TickIndex) -> impl Iterator<Item = &Bytes> {
        self.ticks.range(self.offset(from).unwrap_or(self.ticks.len())..)
    }

    /// Of ticks that etcd chose, takes those that continue the ledger. What is held already is never replaced.
    pub(super) fn adopt(&self, from: TickIndex, ticks: Vec<Bytes>) -> Vec<LedgerEntry> {
        let Some(known) = self.head().checked_sub(from) else { return Vec::new() };
        (from..).zip(ticks).skip(known as usize).map(|(index, tick)| LedgerEntry::Hold(index, tick)).collect()
    }

    /// Replaces whatever differs from ticks that stand, and so was outvoted by both other witnesses.
    pub(super) fn correct(&self, from: TickIndex, standing: Vec<Bytes>) -> Vec<LedgerEntry> {
        let differs = |index, tick: &Bytes| self.offset(index).is_some_and(|offset| self.ticks[offset] != tick);
        let outvoted = (from..).zip(standing).filter(|(index, tick)| differs(*index, tick));
        outvoted.map(|(index, tick)| LedgerEntry::Hold(index, tick)).collect()
    }

    pub(super) fn trim(&self, before: TickIndex) -> Vec<LedgerEntry> {
        Vec::from_iter((before > self.first).then_some(LedgerEntry::TrimBefore(before)))
    }

    /// Whether `entry` could have come next. One read from a file might not, if a part of the file has gone astray.
    pub(super) fn can_take(&self, entry: &LedgerEntry) -> bool {
        match *entry {
            LedgerEntry::Hold(index, _) => (self.first..self.head().saturating_add(1)).contains(&index),
            LedgerEntry::TrimBefore(before) => before >= self.first,
        }
    }

    pub(super) fn apply(&mut self, entry: LedgerEntry) {
        match entry {
            LedgerEntry::Hold(index, tick) => match self.offset(index) {
                Some(offset) => self.ticks[offset] = tick,
                None => {
                    assert_eq!(index, self.head(), "a ledger has no gaps");
                    self.ticks.push_back(tick);
                }
            },
            LedgerEntry::TrimBefore(before) => {
                self.ticks.drain(..self.offset(before).unwrap_or(self.ticks.len()));
                self.first = before;
            }
        }
    }

    /// The fewest entries that rebuild this ledger.
    pub(super) fn entries(&self) -> Vec<LedgerEntry> {
        let held = (self.first..).zip(&self.ticks).map(|(index, tick)| LedgerEntry::Hold(index, tick.clone()));
        std::iter::once(LedgerEntry::TrimBefore(self.first)).chain(held).collect()
    }

    fn offset(&self, index: TickIndex) -> Option<usize> {
        (self.first..self.head()).contains(&index).then(|| (index - self.first) as usize)
    }
}
