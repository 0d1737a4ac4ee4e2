//! A segment is the immutable blob that holds the requests that one gateway collected in a few milliseconds.
//!
//! A segment has no effect unless a tick names it. Its header holds everything that the sequencer needs, and is sent to
//! the sequencer in a [`Notice`]. Its rows are in [`Share`]s.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::{Catalog, CatalogChange};
use deltaflow_ir::{Place, Sharding};
use deltaflow_model::{Chunk, CommitTime, Op, TableId};
use deltaflow_wire::{Format, FormatError};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::answer::ReceiptDetail;
use crate::compaction::{PARQUET, share_of_file};
use crate::entry::{ADMISSION_BYTES, Admission, max_batch_bytes};
use crate::import::Import;
use crate::lateness::ADMISSION_WINDOW;
use crate::log::unreadable;
use crate::share::{Accepted, Share};
use crate::{BlobName, ConnectorRecord};

const FORMAT: Format = Format::tagged("segment");
pub(crate) const FOLDER: &str = "segments";
pub(crate) const ROWS_EXTENSION: &str = "rows";

/// A table, an operation, and the rows to apply it to.
pub type Write = (TableId, Op, Chunk);

#[derive(Serialize, Deserialize)]
pub(crate) struct Segment {
    pub header: Arc<Header>,
    pub shares: Shares,
}

/// A segment's rows. The first share has the rows that every shard needs, and each further share has those of one leaf
/// shard.
#[derive(Serialize, Deserialize)]
pub struct Shares(pub(crate) Vec<Bytes>);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The time by which the segment's rows were judged late or early.
    pub judged_at: CommitTime,
    pub payload: SegmentPayload,
}

/// What a segment asks the sequencer to apply.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SegmentPayload {
    /// Any number of independent batches.
    Batches { tables: Vec<TableId>, batches: Vec<BatchHeader>, backlog: bool },
    /// A change to the catalog.
    Change(Arc<CatalogChange>),
    /// One transaction's rows, which apply only if its guard has no conflict.
    Guarded { tables: Vec<TableId>, batch: BatchHeader, guard: Guard },
    /// A request for a table lease.
    Claim(Claim),
    /// A transaction's definitions and its rows, which are for the catalog that the definitions lead to. One tick makes
    /// the change, and the very next must admit the rows. If the guard has a conflict, neither happens.
    Mixed { change: Arc<CatalogChange>, tables: Vec<TableId>, batch: BatchHeader, guard: Guard },
    /// A batch whose rows are in staged files.
    Import { import: Arc<Import>, batch: BatchHeader },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct BatchHeader {
    /// The [weight](deltaflow_model::weight) of the rows that were accepted. A batch with none is here only to learn
    /// whether it is a duplicate. A mark has no rows but weighs 1, so that its sequence is recorded.
    pub weight: usize,
    pub origin: Option<Origin>,
    pub record: Option<Arc<ConnectorRecord>>,
    /// What to remember of a batch that has an origin. Cluster version 1 lacks this.
    pub detail: Option<ReceiptDetail>,
}

/// A condition on a transaction's rows: they apply only if none of these tables has a write with a stamp later than
/// `since`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Guard {
    pub tables: Vec<TableId>,
    pub since: CommitTime,
    /// The claim whose lease ends with this transaction, whether or not the rows apply.
    pub ends: Option<u64>,
    /// The ids of the tables and views whose definitions the rows rely on. Cluster version 1 lacks this, and its rows
    /// are taken to rely on every definition.
    pub definitions: Option<Vec<u64>>,
    /// The time at which a row that the transaction relies on expires. Its stamp must be earlier.
    pub expires: Option<CommitTime>,
    /// The time as of which the transaction has read, if that was yet to come. The segment waits for this stamp.
    pub not_before: Option<CommitTime>,
    /// The names that no table or view may have.
    pub free_names: Vec<String>,
    /// The version that the catalog must have, if the transaction has read all of it.
    pub catalog_version: Option<u64>,
}

/// A request for a lease that keeps other writers' rows out of these tables, for at most `length` from the tick that
/// admits it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub id: u64,
    pub tables: Vec<TableId>,
    pub length: Duration,
}

/// The identity of a batch, which makes resending it idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// The name that the sender chose for itself.
    pub producer: String,
    /// A number that the producer uses for this batch only.
    pub sequence: i64,
    /// A quick hash of the request's body. The writer mixes in the operation and the table's origin. It alone identifies
    /// a batch only where there is no [fingerprint](crate::BatchFingerprint).
    pub digest: u64,
    /// How far a file has been loaded once this batch is applied. Only the producers of `deltaflow load` have this kept.
    pub note: Option<Arc<crate::LoadNote>>,
}

/// Tells the sequencers that a segment is durable and may be admitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub segment: BlobName,
    pub header: Arc<Header>,
}

impl Segment {
    pub(crate) fn new(header: Header, writes: &[Accepted], sharding: Sharding) -> Self {
        Self { header: Arc::new(header), shares: Shares(Share::partition(writes, sharding)) }
    }

    /// The segment's name and bytes. The name starts with the admission deadline. `unique` distinguishes the segment
    /// from any other with the same content.
    pub(crate) fn encode(&self, unique: &str) -> (BlobName, Bytes) {
        let bytes = FORMAT.encode(self);
        let extension = if self.header.change().is_some() { "catalog" } else { ROWS_EXTENSION };
        (BlobName::new(&format!("{FOLDER}/{}-{unique}", self.header.admit_by()), extension, &bytes), bytes)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        FORMAT.decode(bytes)
    }
}

impl Shares {
    /// Extracts the shares from the `bytes` of the blob named `segment`.
    pub fn of(segment: &BlobName, bytes: &[u8]) -> deltaflow_model::Result<Self> {
        Ok(Segment::decode(bytes).map_err(unreadable(segment))?.shares)
    }

    /// The shares that the shard at `place` needs of a `blob` with these `bytes`, which is a segment or a table's file.
    pub fn cut(blob: &BlobName, bytes: &Bytes, place: Place) -> deltaflow_model::Result<Vec<Bytes>> {
        match blob.extension() {
            PARQUET => Ok(vec![share_of_file(blob, bytes, place)?]),
            _ => Ok(Self::of(blob, bytes)?.needed_at(place)),
        }
    }

    /// The shares that hold all the rows of the shard at `place`. If the segment was written for another sharding, that
    /// is all of them.
    pub fn needed_at(&self, place: Place) -> Vec<Bytes> {
        match self.0.split_first() {
            Some((common, leaves)) if leaves.len() == place.sharding.leaves => {
                [common].into_iter().chain(leaves.get(place.shard)).cloned().collect()
            }
            _ => self.0.clone(),
        }
    }
}

impl Header {
    /// Decodes a segment's header without decoding its rows.
    pub(crate) fn decode(segment: &[u8]) -> Result<Arc<Self>, FormatError> {
        #[derive(Deserialize)]
        struct SegmentWithoutRows {
            header: Arc<Header>,
            #[serde(rename = "shares")]
            _shares: IgnoredAny,
        }
        FORMAT.decode(segment).map(|segment: SegmentWithoutRows| segment.header)
    }

    /// The admission deadline: the latest time at which a tick may admit the segment.
    pub(crate) fn admit_by(&self) -> CommitTime {
        self.judged_at.saturating_add(ADMISSION_WINDOW)
    }

    /// Whether a tick at `time` may admit the segment. Once this is false for a time after `judged_at`, it stays false.
    pub(crate) fn is_admissible(&self, time: CommitTime, catalog: &Catalog) -> bool {
        let fits = match &self.payload {
            SegmentPayload::Change(change) | SegmentPayload::Mixed { change, .. } => catalog.admits(change),
            // Rows that were judged by limits that have been altered since must be judged again.
            _ => self
                .tables()
                .iter()
                .all(|&id| catalog.table(id).is_some_and(|table| table.limits_since() <= self.judged_at)),
        };
        fits && self.judged_at < time && time <= self.admit_by()
    }

    pub(crate) fn batches(&self) -> &[BatchHeader] {
        match &self.payload {
            SegmentPayload::Batches { batches, .. } => batches,
            SegmentPayload::Guarded { batch, .. }
            | SegmentPayload::Mixed { batch, .. }
            | SegmentPayload::Import { batch, .. } => std::slice::from_ref(batch),
            SegmentPayload::Change(_) | SegmentPayload::Claim(_) => &[],
        }
    }

    /// The tables that the segment has rows for.
    pub(crate) fn tables(&self) -> &[TableId] {
        match &self.payload {
            SegmentPayload::Batches { tables, .. }
            | SegmentPayload::Guarded { tables, .. }
            | SegmentPayload::Mixed { tables, .. } => tables,
            SegmentPayload::Import { import, .. } => std::slice::from_ref(&import.table),
            SegmentPayload::Change(_) | SegmentPayload::Claim(_) => &[],
        }
    }

    pub(crate) fn guard(&self) -> Option<&Guard> {
        if let SegmentPayload::Guarded { guard, .. } | SegmentPayload::Mixed { guard, .. } = &self.payload {
            Some(guard)
        } else {
            None
        }
    }

    pub(crate) fn change(&self) -> Option<&Arc<CatalogChange>> {
        if let SegmentPayload::Change(change) | SegmentPayload::Mixed { change, .. } = &self.payload {
            Some(change)
        } else {
            None
        }
    }

    /// Whether the segment has both a change to the catalog and rows.
    pub(crate) fn is_mixed(&self) -> bool {
        matches!(self.payload, SegmentPayload::Mixed { .. })
    }

    /// The time of the first tick that may take the segment, if it waits for a stamp. A change to the catalog comes a
    /// millisecond before its rows.
    pub(crate) fn awaited_tick(&self) -> Option<CommitTime> {
        Some(self.guard()?.not_before?.saturating_sub(Duration::from_millis(self.is_mixed().into())))
    }

    /// Whether the segment only uses up one sequence of a producer's, and so gives the workers nothing to do.
    pub(crate) fn is_one_mark(&self) -> bool {
        self.guard().is_none()
            && self.tables().is_empty()
            && matches!(self.batches(), [batch] if batch.origin.is_some())
    }

    pub(crate) fn is_backlog(&self) -> bool {
        matches!(self.payload, SegmentPayload::Batches { backlog: true, .. } | SegmentPayload::Import { .. })
    }

    pub(crate) fn import(&self) -> Option<&Arc<Import>> {
        if let SegmentPayload::Import { import, .. } = &self.payload { Some(import) } else { None }
    }

    /// The most that admitting the segment adds to a tick, apart from lists of refused rows.
    pub(crate) fn max_tick_bytes(&self) -> usize {
        ADMISSION_BYTES
            + self.import().map_or(0, |import| import.max_tick_bytes())
            + self.batches().iter().map(|batch| max_batch_bytes(batch.record.as_deref())).sum::<usize>()
    }

    /// The weight of the batches that were not passed over.
    pub(crate) fn applied_weight(&self, admission: &Admission) -> usize {
        let batches = (0..).zip(self.batches());
        batches.filter(|&(place, _)| admission.passed_over(place).is_none()).map(|(_, batch)| batch.weight).sum()
    }
}
