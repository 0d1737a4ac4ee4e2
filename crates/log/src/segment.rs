//! What one gateway gathered in a few milliseconds, as one immutable blob.
//!
//! A segment in no tick never happened. Its header holds all that the sequencer decides by, and so travels alone as a
//! [`Notice`]. Its rows are those of all its batches end to end, packed in as few runs as their order allows, so that a
//! thousand batches of ten rows cost no more than one of ten thousand.

use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::{Chunk, CommitTime, Op, Packed, TableId};
use deltaflow_plan::{Catalog, CatalogChange};
use deltaflow_wire::{Format, FormatError};
use serde::{Deserialize, Serialize};

use crate::entry::Admission;
use crate::lateness::ADMISSION_WINDOW;
use crate::{BlobName, Bookmark};

const FORMAT: Format = Format::new("segment", 3);
pub(crate) const FOLDER: &str = "segments";
pub(crate) const ROWS_EXTENSION: &str = "rows";

/// Some rows, and what to do with them to which table.
pub type Write = (TableId, Op, Chunk);

#[derive(Serialize, Deserialize)]
pub(crate) struct Segment {
    pub header: Arc<Header>,
    runs: Vec<(TableId, Op, Packed)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The time that its rows' lateness was judged by.
    pub judged_at: CommitTime,
    pub cargo: Cargo,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Cargo {
    Batches { tables: Vec<TableId>, batches: Vec<BatchHeader>, backlog: bool },
    Change(Arc<CatalogChange>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BatchHeader {
    /// How many rows were accepted. A batch with none is here only to learn whether it is a duplicate.
    pub rows: usize,
    pub origin: Option<Origin>,
    pub bookmark: Option<Arc<Bookmark>>,
}

/// What makes a batch safe to resend.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub producer: String,
    pub sequence: i64,
    /// A hash of the request's body. The table and the operation are mixed in for you.
    pub digest: u64,
}

/// Says that a segment is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub segment: BlobName,
    pub header: Arc<Header>,
}

impl Segment {
    pub(crate) fn new(header: Header, writes: &[Write]) -> Self {
        let pack = |run: &[Write]| {
            let parts: Vec<Chunk> = run.iter().map(|(.., rows)| rows.clone()).collect();
            (run[0].0, run[0].1, Packed::new(&Chunk::concat(&parts)))
        };
        let runs = writes.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)).map(pack).collect();
        Self { header: Arc::new(header), runs }
    }

    /// Its name starts with the time to admit it by. `unique` tells it from any other with the same content.
    pub(crate) fn encode(&self, unique: &str) -> (BlobName, Bytes) {
        let bytes = FORMAT.encode(self);
        let extension = if self.header.change().is_some() { "catalog" } else { ROWS_EXTENSION };
        (BlobName::new(&format!("{FOLDER}/{}-{unique}", self.header.admit_by()), extension, &bytes), bytes)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        FORMAT.decode(bytes)
    }

    /// The rows of the batches that were not passed over.
    pub(crate) fn applied(&self, admission: &Admission) -> Vec<Write> {
        let runs = self.runs.iter().map(|(table, op, rows)| (*table, *op, rows.unpack()));
        let mut is_applied = (0..)
            .zip(self.header.batches())
            .flat_map(|(place, batch)| std::iter::repeat_n(admission.passed_over(place).is_none(), batch.rows));
        let mut sift = |rows: Chunk| {
            if admission.passed_over.is_empty() { rows } else { rows.filter(|_| is_applied.next() == Some(true)) }
        };
        runs.map(|(table, op, rows)| (table, op, sift(rows))).filter(|(.., rows)| !rows.is_empty()).collect()
    }
}

impl Header {
    /// Reads no more of a segment than its header.
    pub(crate) fn decode(segment: &[u8]) -> Result<Arc<Self>, FormatError> {
        FORMAT.decode(segment)
    }

    /// The time of the last tick that may admit it.
    pub(crate) fn admit_by(&self) -> CommitTime {
        self.judged_at.saturating_add(ADMISSION_WINDOW)
    }

    /// Whether a tick at `time` may admit it. Once false of a time after `judged_at`, this is false for good.
    pub(crate) fn is_admissible(&self, time: CommitTime, catalog: &Catalog) -> bool {
        let fits = match &self.cargo {
            Cargo::Batches { tables, .. } => tables.iter().all(|&table| catalog.table(table).is_some()),
            Cargo::Change(change) => change.version == catalog.version(),
        };
        fits && self.judged_at < time && time <= self.admit_by()
    }

    pub(crate) fn batches(&self) -> &[BatchHeader] {
        if let Cargo::Batches { batches, .. } = &self.cargo { batches } else { &[] }
    }

    pub(crate) fn change(&self) -> Option<&Arc<CatalogChange>> {
        if let Cargo::Change(change) = &self.cargo { Some(change) } else { None }
    }

    pub(crate) fn is_backlog(&self) -> bool {
        matches!(self.cargo, Cargo::Batches { backlog: true, .. })
    }

    /// How many rows the batches have that were not passed over.
    pub(crate) fn applied_rows(&self, admission: &Admission) -> usize {
        let batches = (0..).zip(self.batches());
        batches.filter(|&(place, _)| admission.passed_over(place).is_none()).map(|(_, batch)| batch.rows).sum()
    }
}
