//! Detects conflicts between a transaction's reads and other writers' rows.
//!
//! A transaction's rows come with a [`Guard`], and are skipped if a table that the guard names has been written to
//! since it was read. That is enough for correctness, but under a steady stream of writes the transaction would never
//! commit. So after a conflict the writer makes a [`Claim`] for a table lease, during which no other rows are admitted
//! to those tables.
//!
//! Invariant: this state need not be saved. A forgotten write counts as a conflict, and a forgotten claim only causes
//! one. See `journal/changing-rows-that-were-read.md`.

use std::collections::BTreeMap;

use deltaflow_catalog::Catalog;
use deltaflow_model::{CommitTime, TableId, ViewId};

use crate::segment::{Claim, Guard, Header, SegmentPayload};

/// Tracks when each table was last written to, and which tables are leased.
#[derive(Clone, Default)]
pub(crate) struct ConflictTracker {
    /// Writes up to this time are unknown, so any table may have been written to until then.
    forgotten_through: CommitTime,
    written: BTreeMap<TableId, CommitTime>,
    /// When the definition of each table or view last changed, by its id.
    redefined: BTreeMap<u64, CommitTime>,
    /// When any table or view was last altered, replaced or dropped.
    last_redefinition: CommitTime,
    /// The claims that have been granted, each with the time at which it expires.
    claims: Vec<(Claim, CommitTime)>,
}

impl ConflictTracker {
    /// A tracker that knows nothing of the writes up to `time`.
    pub(crate) fn unknown_through(time: CommitTime) -> Self {
        Self { forgotten_through: time, last_redefinition: time, ..Self::default() }
    }

    /// Whether a tick at `time` must leave the segment for a later tick, because it waits for its stamp, or
    /// another writer has leased one of its tables.
    pub(crate) fn holds_back(&self, header: &Header, time: CommitTime) -> bool {
        if header.awaited_tick() > Some(time) {
            return true;
        }
        let wanted = if let SegmentPayload::Claim(claim) = &header.payload { &claim.tables } else { header.tables() };
        let mut of_others = self.claims_at(time).filter(|claim| Some(claim.id) != ended_by(header));
        of_others.any(|claim| claim.tables.iter().any(|table| wanted.contains(table)))
    }

    /// Whether the segment ends a lease, so that other writers may be waiting for it.
    pub(crate) fn is_awaited(&self, header: &Header, time: CommitTime) -> bool {
        self.claims_at(time).any(|claim| Some(claim.id) == ended_by(header))
    }

    /// Whether a table that the segment's guard names has been dropped, or may have been written to since it was read,
    /// or a definition that the segment relies on may have changed since its writer checked it, or a row that
    /// it relies on would have expired at its stamp if a tick at `time` admitted it.
    pub(crate) fn is_outdated(&self, header: &Header, catalog: &Catalog, time: CommitTime) -> bool {
        let Some(guard) = header.guard() else { return false };
        let stamp = if header.is_mixed() { time.next() } else { time };
        if guard.expires.is_some_and(|expires| expires <= stamp) {
            return true;
        }
        let last_write = |table| self.written.get(table).copied().unwrap_or(self.forgotten_through);
        // At cluster version 1, the guard of a batch that has an origin names no table, and stands for the batch's own.
        let has_origin = header.batches().iter().any(|batch| batch.origin.is_some());
        let tables = if guard.tables.is_empty() && has_origin { header.tables() } else { &guard.tables };
        // A segment with a change is admitted only to the version of the catalog that it was made for.
        header.change().is_none() && self.has_outdated_definitions(header, guard, catalog)
            || tables.iter().any(|table| catalog.table(*table).is_none() || last_write(table) > guard.since)
    }

    /// Whether one of the segment's tables may have been redefined since its writer checked the rows against it.
    pub(crate) fn is_redefined(&self, header: &Header) -> bool {
        header.tables().iter().any(|table| self.last_change_of(table.0) > header.judged_at)
    }

    /// Records the tables and views whose definitions a tick at `time` has changed.
    pub(crate) fn record_redefinitions(&mut self, before: &Catalog, after: &Catalog, time: CommitTime) {
        let changed = after.tables().filter(|&table| before.table(table.id).is_some_and(|old| old != table));
        self.redefined.extend(changed.map(|table| (table.id.0, time)));
        if before.version() != after.version() {
            // A table is known to have had no write before it was created, whatever has been forgotten of that time.
            for table in after.tables().filter(|table| before.table(table.id).is_none()) {
                self.written.entry(table.id).or_default();
            }
            for item in before.items().filter(|&item| after.get(item.name()) != Some(item)) {
                self.redefined.insert(item.id(), time);
                self.last_redefinition = time;
            }
        }
    }

    /// Records a segment that a tick at `time` admits.
    pub(crate) fn record(&mut self, header: &Header, is_applied: bool, time: CommitTime) {
        self.claims.retain(|(claim, lapses)| time < *lapses && Some(claim.id) != ended_by(header));
        if let SegmentPayload::Claim(claim) = &header.payload {
            self.claims.push((claim.clone(), time.saturating_add(claim.length)));
        } else if is_applied {
            self.written.extend(header.tables().iter().map(|&table| (table, time)));
        }
    }

    /// Records a purge at `time`, which conflicts with earlier reads of its table like any other write.
    pub(crate) fn record_purge(&mut self, table: TableId, time: CommitTime) {
        self.written.insert(table, time);
    }

    /// Whether a known write conflicts with the guard. Unknown writes don't count, since the sequencer that made the
    /// tick may have known that there were none.
    pub(crate) fn contradicts(&self, guard: &Guard) -> bool {
        guard.tables.iter().any(|table| self.written.get(table).is_some_and(|&time| time > guard.since))
    }

    pub(crate) fn tidy(&mut self, catalog: &Catalog) {
        self.written.retain(|&table, _| catalog.table(table).is_some());
        self.redefined.retain(|&id, _| exists(catalog, id));
    }

    /// Whether a definition that a guarded segment relies on may have changed since its writer checked it. A guard that
    /// does not name its definitions may rely on any.
    fn has_outdated_definitions(&self, header: &Header, guard: &Guard, catalog: &Catalog) -> bool {
        let Some(definitions) = &guard.definitions else { return self.last_redefinition > header.judged_at };
        let tables = guard.tables.iter().chain(header.tables()).map(|table| table.0);
        let is_changed = |id| !exists(catalog, id) || self.last_change_of(id) > header.judged_at;
        definitions.iter().copied().chain(tables).any(is_changed)
            || guard.free_names.iter().any(|name| catalog.get(name).is_some())
            || guard.catalog_version.is_some_and(|version| version != catalog.version())
    }

    /// The latest time at which the definition of the table or view with this id may have changed.
    fn last_change_of(&self, id: u64) -> CommitTime {
        self.redefined.get(&id).copied().unwrap_or(self.forgotten_through)
    }

    fn claims_at(&self, time: CommitTime) -> impl Iterator<Item = &Claim> {
        self.claims.iter().filter(move |(_, lapses)| time < *lapses).map(|(claim, _)| claim)
    }
}

/// Whether the catalog has a table or a view with this id.
fn exists(catalog: &Catalog, id: u64) -> bool {
    catalog.table(TableId(id)).is_some() || catalog.view(ViewId(id)).is_some()
}

fn ended_by(header: &Header) -> Option<u64> {
    header.guard()?.ends
}
