//! The state from which a sequencer decides the next tick. It is a function of the log alone, so every sequencer has
//! the same.

mod conflicts;
mod loads;
mod receipt_list;
mod receipts;

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

pub(crate) use self::conflicts::ConflictTracker;
pub use self::loads::{LoadNote, RememberedLoad};
pub(crate) use self::receipts::{LazySequence, Receipts};
use crate::compaction_lease::CompactionLease;
use crate::entry::{CompactionState, PassedOver, Stamp, TickEntry};
use crate::flow_control::compaction_lag::CompactionLag;
use crate::segment::{Header, Notice};
use crate::{BlobName, Position};

/// How often expired receipts and dropped tables are forgotten.
const TIDY_EVERY_TICKS: u64 = 512;
/// How often refused batches are forgotten, which can come by the thousand each second.
const FORGET_REFUSED_EVERY_TICKS: u64 = 8;

/// The result of applying every tick up to a position.
#[derive(Default)]
pub(crate) struct Ledger {
    pub position: Position,
    pub compaction: CompactionState,
    pub compaction_lease: CompactionLease,
    pub compaction_lag: CompactionLag,
    pub dedup: DedupState,
    pub conflicts: ConflictTracker,
    /// The segment whose catalog change the last tick made, if the segment also has rows. The next tick must admit
    /// those rows. No snapshot is taken in between, so this need not be saved.
    pub unfinished: Option<Notice>,
}

/// The state that keeps batches and segments from being applied twice. It is saved before the ticks that it came from
/// are trimmed.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DedupState {
    pub receipts: Receipts,
    /// The segments that have been admitted, each with its admission deadline. A segment is forgotten once that has
    /// passed.
    pub admitted: BTreeMap<BlobName, CommitTime>,
}

impl Ledger {
    /// Advances the ledger by one tick, and panics if the tick breaks a rule of the log. `headers` has one header for
    /// each of the tick's segments.
    pub(crate) fn apply(&mut self, entry: &TickEntry, headers: &[Arc<Header>]) {
        let DedupState { receipts, admitted } = &mut self.dedup;
        // A tick that finishes a transaction does nothing else, and its segment was checked with the tick before.
        let finished = self.unfinished.take();
        if let Some(Notice { segment, header }) = &finished {
            assert!(entry.segments().eq([segment]) && entry.time <= header.admit_by(), "{segment} was left unfinished");
        }
        for (segment, header) in entry.segments().zip(headers).filter(|_| finished.is_none()) {
            assert!(header.is_admissible(entry.time, &self.position.catalog), "{} was wrongly admitted", segment);
            let earlier = admitted.insert(segment.clone(), header.admit_by());
            assert!(earlier.is_none(), "{} was admitted twice", segment);
        }
        // A segment's name starts with its deadline, so the segments expire in the order of their names.
        while let Some(first) = admitted.first_entry().filter(|first| *first.get() <= entry.time) {
            first.remove();
        }

        // The sequencer decided which producers are remembered by the running time before the tick.
        let running = self.position.running;
        let before = entry.change.is_some().then(|| self.position.catalog.clone());
        self.position.advance(entry, entry.change.as_ref().and(headers.last()).map(Arc::as_ref));
        if let Some(before) = before {
            self.conflicts.record_redefinitions(&before, &self.position.catalog, entry.time);
        }
        let mixed = entry.change.as_ref().zip(headers.last()).filter(|(_, header)| header.is_mixed());
        self.unfinished = mixed.map(|(segment, header)| Notice { segment: segment.clone(), header: header.clone() });
        self.compaction.clone_from(&entry.compaction);
        self.compaction_lease = entry.compaction_lease;
        let weights = || entry.admitted.iter().zip(headers).map(|(it, header)| (header, header.applied_weight(it)));
        let weight = weights().map(|(_, weight)| weight).sum();
        let backlog_weight = weights().filter(|(header, _)| header.is_backlog()).map(|(_, weight)| weight).sum();
        self.compaction_lag.record(self.position.running, weight, backlog_weight, &entry.compaction);
        // Record which tables were written to, and a receipt for each batch that was applied.
        for (admission, header) in entry.admitted.iter().zip(headers) {
            let is_applied = admission.passed_over(0) != Some(PassedOver::Outdated);
            let is_wrong = is_applied && header.guard().is_some_and(|guard| self.conflicts.contradicts(guard));
            assert!(!is_wrong, "{} was applied to tables that had changed", admission.segment);
            self.conflicts.record(header, is_applied, entry.time);
            for (place, batch) in
                (0..).zip(header.batches()).filter(|&(place, _)| admission.passed_over(place).is_none())
            {
                let stamp =
                    Stamp { time: entry.time, order: admission.first_order + place, judged_at: header.judged_at };
                receipts.record(batch, stamp, running);
            }
        }
        for purge in entry.change_in(headers).into_iter().flat_map(|change| change.purges()) {
            self.conflicts.record_purge(purge.table.id, entry.time);
        }
        if entry.index.is_multiple_of(FORGET_REFUSED_EVERY_TICKS) {
            receipts.forget_refused(self.position.time);
        }
        if entry.index.is_multiple_of(TIDY_EVERY_TICKS) {
            receipts.tidy(&self.position);
            self.conflicts.tidy(&self.position.catalog);
        }
    }
}
