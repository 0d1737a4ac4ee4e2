//! The ticks that one witness holds, and the rules by which they change. This module does no I/O.

use std::collections::VecDeque;

use bytes::Bytes;
use deltaflow_log::TickIndex;
use serde::{Deserialize, Serialize};

use super::chain::{self, ChainLink};

/// The consecutive ticks that a witness holds, starting at the index `first`.
#[derive(Default)]
pub(crate) struct TickLedger {
    first: TickIndex,
    ticks: VecDeque<Bytes>,
}

/// One change to a ledger, as it is written to the ledger's file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum LedgerEntry {
    /// Appends a tick at the head, or corrects the tick at an earlier index.
    Hold(TickIndex, Bytes),
    /// Drops the ticks before this index.
    TrimBefore(TickIndex),
}

impl TickLedger {
    pub(super) fn first(&self) -> TickIndex {
        self.first
    }

    /// The index after the last tick.
    pub(super) fn head(&self) -> TickIndex {
        self.first + self.ticks.len() as TickIndex
    }

    pub(super) fn last(&self) -> Option<&Bytes> {
        self.ticks.back()
    }

    /// The ticks starting at `from`, or none if the ledger does not hold that tick.
    pub(super) fn starting_at(&self, from: TickIndex) -> impl Iterator<Item = &Bytes> {
        self.ticks.range(self.offset(from).unwrap_or(self.ticks.len())..)
    }

    /// The id of the log that the ticks belong to, if they are chained.
    pub(super) fn log(&self) -> Option<u64> {
        ChainLink::of(self.last()?).map(|link| link.log)
    }

    /// The entries that append those of `ticks` that continue the ledger. The ticks were chosen by etcd and start at
    /// `from`. A tick that is already held is never replaced, and one that follows another history is never appended.
    pub(super) fn adopt(&self, from: TickIndex, ticks: Vec<Bytes>) -> Vec<LedgerEntry> {
        let Some(known) = self.head().checked_sub(from) else { return Vec::new() };
        let mut last = self.last().cloned();
        let continues = |(_, tick): &(TickIndex, Bytes)| {
            last.replace(tick.clone()).is_none_or(|previous| chain::may_follow(&previous, tick))
        };
        let new = (from..).zip(ticks).skip(known as usize).take_while(continues);
        new.map(|(index, tick)| LedgerEntry::Hold(index, tick)).collect()
    }

    /// The entries that replace each held tick that differs from the `standing` tick, which both other witnesses hold.
    /// There are none if those are of another history.
    pub(super) fn correct(&self, from: TickIndex, standing: Vec<Bytes>) -> Vec<LedgerEntry> {
        if self.contradicts(from, &standing) {
            return Vec::new();
        }
        let outvoted = (from..).zip(standing).filter(|(index, tick)| self.differs(*index, tick));
        outvoted.map(|(index, tick)| LedgerEntry::Hold(index, tick)).collect()
    }

    /// Whether one of `ticks`, which start at `from`, differs from a held tick that is known to have stood, because the
    /// next is chained to it.
    pub(super) fn contradicts(&self, from: TickIndex, ticks: &[Bytes]) -> bool {
        let has_stood = |index| self.starting_at(index + 1).next().is_some_and(|next| ChainLink::of(next).is_some());
        (from..).zip(ticks).any(|(index, tick)| self.differs(index, tick) && has_stood(index))
    }

    fn differs(&self, index: TickIndex, tick: &Bytes) -> bool {
        self.offset(index).is_some_and(|offset| self.ticks[offset] != tick)
    }

    pub(super) fn trim(&self, before: TickIndex) -> Vec<LedgerEntry> {
        Vec::from_iter((before > self.first).then_some(LedgerEntry::TrimBefore(before)))
    }

    /// Whether `entry` can be applied next. An entry read from a file might not be, if part of the file has been lost.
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
