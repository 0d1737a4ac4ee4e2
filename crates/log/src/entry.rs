//! A tick as it is stored: a time, and every decision that was taken at it.
//!
//! It names segments and lists only the exceptions among their batches, so its size doesn't follow the number of
//! batches. A refusal is not recorded at all, since a segment's writer can tell when no tick will ever admit it.

use std::sync::Arc;

use deltaflow_catalog::CatalogChange;
use deltaflow_model::CommitTime;
use deltaflow_wire::Format;
use serde::{Deserialize, Serialize};

use crate::compaction_lease::CompactionLease;
use crate::segment::Header;
use crate::{BlobName, ConnectorRecord, TickIndex};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TickEntry {
    pub index: TickIndex,
    pub time: CommitTime,
    /// Which sequencer made it.
    pub author: u64,
    pub admitted: Vec<Admission>,
    /// Those that came with the batches that are applied. They are repeated here for whoever reads only ticks.
    pub connector_records: Vec<Arc<ConnectorRecord>>,
    /// A segment that changes the catalog, after the rows have been applied. If it has rows too, the next tick admits them.
    pub change: Option<BlobName>,
    /// Whether rows are being held back because the replicas lag.
    pub throttled: bool,
    /// Repeated in every tick, so that the last one alone tells where to start reading.
    pub compaction: CompactionState,
    /// Who may publish the next fold.
    pub compaction_lease: CompactionLease,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Admission {
    pub segment: BlobName,
    /// The `order` of its first batch. The others follow.
    pub first_order: u32,
    /// The batches that are not applied, by rising place in the segment.
    pub passed_over: Vec<(u32, PassedOver)>,
}

/// Why a batch in an admitted segment is not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PassedOver {
    Duplicate(Stamp),
    SequenceConflict,
    AlreadyApplied,
    /// Another copy of the request, judged later, was told that nothing was applied. This one must not make that a lie.
    JudgeAgain,
    /// Its bookmark is not the next revision, or its connector is gone.
    Overtaken,
    /// A table that its guard names has been written to.
    Outdated,
}

/// When a batch was applied. With the request itself this gives its whole answer, refused rows included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub time: CommitTime,
    pub order: u32,
    pub judged_at: CommitTime,
}

/// How much of the log has been folded, and how much forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CompactionState {
    /// How many folds there have been.
    pub generation: u64,
    /// What the last one left.
    pub manifest: Option<BlobName>,
    /// The first tick that may still be read.
    pub oldest: TickIndex,
}

impl TickEntry {
    pub(crate) const FORMAT: Format = Format::new("tick", 3);

    /// The tick that begins a restored log, and does nothing but publish what that starts with.
    pub(crate) fn first(time: CommitTime, compaction: CompactionState) -> Self {
        let (admitted, connector_records, change) = Default::default();
        Self {
            index: 0,
            time,
            author: 0,
            admitted,
            connector_records,
            change,
            throttled: false,
            compaction,
            compaction_lease: CompactionLease::default(),
        }
    }

    /// The change to the catalog that it makes, given a header for each of its segments. A segment that it admits for
    /// its rows may have a change too, which was made by the tick before or has been passed over.
    pub(crate) fn change_in<'a>(&self, headers: &'a [Arc<Header>]) -> Option<&'a CatalogChange> {
        self.change.as_ref().and(headers.last())?.change().map(Arc::as_ref)
    }

    /// Every segment that it admits, in the order that they apply.
    pub(crate) fn segments(&self) -> impl Iterator<Item = &BlobName> {
        self.admitted.iter().map(|admission| &admission.segment).chain(&self.change)
    }
}

impl Admission {
    pub(crate) fn passed_over(&self, batch: u32) -> Option<PassedOver> {
        let found = self.passed_over.binary_search_by_key(&batch, |&(place, _)| place);
        found.ok().map(|at| self.passed_over[at].1)
    }
}
