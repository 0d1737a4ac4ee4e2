//! Lets a writer change rows on the strength of what it has read, though others write to the same tables.
//!
//! Such rows come with a [`Guard`], and are passed over if a table that it names has been written to since it was read.
//! That alone keeps them right, but under a steady stream of writes they would never get in. So a writer that has lost
//! makes a [`Claim`], and for a moment nobody else's rows are admitted to those tables.
//!
//! Invariant: none of this is saved, and none need be. A forgotten write counts as a conflict, and a forgotten claim
//! only causes one. See `journal/changing-rows-that-were-read.md`.

use std::collections::BTreeMap;

use deltaflow_catalog::Catalog;
use deltaflow_model::{CommitTime, TableId};

use crate::segment::{Claim, Guard, Header, SegmentPayload};

/// Which tables have been written to when, and which are claimed.
#[derive(Clone, Default)]
pub(crate) struct ConflictTracker {
    /// Up to this time, any table may have been.
    forgotten_through: CommitTime,
    written: BTreeMap<TableId, CommitTime>,
    /// Each with the time at which it lapses.
    claims: Vec<(Claim, CommitTime)>,
}

impl ConflictTracker {
    pub(crate) fn unknown_through(time: CommitTime) -> Self {
        Self { forgotten_through: time, ..Self::default() }
    }

    /// Whether a tick at `time` must leave the segment for a later one.
    pub(crate) fn holds_back(&self, header: &Header, time: CommitTime) -> bool {
        let wanted = if let SegmentPayload::Claim(claim) = &header.payload { &claim.tables } else { header.tables() };
        let mut of_others = self.claims_at(time).filter(|claim| Some(claim.id) != ended_by(header));
        of_others.any(|claim| claim.tables.iter().any(|table| wanted.contains(table)))
    }

    /// Whether others may be waiting for this segment.
    pub(crate) fn is_awaited(&self, header: &Header, time: CommitTime) -> bool {
        self.claims_at(time).any(|claim| Some(claim.id) == ended_by(header))
    }

    /// Whether the segment's rows rest on something that may no longer be so.
    pub(crate) fn is_outdated(&self, header: &Header, catalog: &Catalog) -> bool {
        let Some(guard) = header.guard() else { return false };
        let last_write = |table| self.written.get(table).copied().unwrap_or(self.forgotten_through);
        guard.tables.iter().any(|table| catalog.table(*table).is_none() || last_write(table) > guard.since)
    }

    /// Takes in a segment that a tick at `time` admits.
    pub(crate) fn record(&mut self, header: &Header, is_applied: bool, time: CommitTime) {
        self.claims.retain(|(claim, lapses)| time < *lapses && Some(claim.id) != ended_by(header));
        if let SegmentPayload::Claim(claim) = &header.payload {
            self.claims.push((claim.clone(), time.saturating_add(claim.length)));
        } else if is_applied {
            self.written.extend(header.tables().iter().map(|&table| (table, time)));
        }
    }

    /// Takes in a purge at `time`, which outdates what was read of its table as any other write does.
    pub(crate) fn record_purge(&mut self, table: TableId, time: CommitTime) {
        self.written.insert(table, time);
    }

    /// Whether a write that it knows of has broken the guard. Those that it has forgotten, another sequencer may know.
    pub(crate) fn contradicts(&self, guard: &Guard) -> bool {
        guard.tables.iter().any(|table| self.written.get(table).is_some_and(|&time| time > guard.since))
    }

    pub(crate) fn tidy(&mut self, catalog: &Catalog) {
        self.written.retain(|&table, _| catalog.table(table).is_some());
    }

    fn claims_at(&self, time: CommitTime) -> impl Iterator<Item = &Claim> {
        self.claims.iter().filter(move |(_, lapses)| time < *lapses).map(|(claim, _)| claim)
    }
}

fn ended_by(header: &Header) -> Option<u64> {
    header.guard()?.ends
}
