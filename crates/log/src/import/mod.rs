//! A bulk import: rows that gateways have staged as a table's files, and that one tick commits.
//!
//! ```text
//! parts ─▶ gateways ─▶ files ─────────────────┬─▶ replicas read their slots, a step at a time
//!              └─▶ tickets ─▶ commit ─▶ tick ─┴─▶ compaction adopts them, or applies their rows
//! ```
//!
//! An import is one batch of its producer's, so the log's receipts apply it once. Its rows were checked as of the latest time at
//! which it may be committed, so none is behind `sealed`.
//!
//! Invariant: a staged file is deleted only once no tick can come to name it, and none that is kept does. See
//! `journal/importing-history.md`.

mod staging;
mod steps;

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{CommitTime, EventTime, TableId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub use self::staging::{ImportPart, StagedPart};
pub(crate) use self::steps::{FetchedStep, TickStep};
use crate::compaction::TABLES;
use crate::entry::TickEntry;
use crate::lateness::ADMISSION_WINDOW;
use crate::{BlobName, Position};

/// The most files in one import. Their list must fit in a tick.
pub(crate) const MAX_FILES: usize = 4000;
/// The most that a tick takes to list one file.
const FILE_TICK_BYTES: usize = 240;
/// For how long a position lists an import that has been committed. That outlasts the kept ticks and the time between two
/// listings of the files. Those that it misses are deleted at their deadline.
const REMEMBERED_FOR: Duration = Duration::from_mins(15);
/// What the name of a staged file begins with.
const STEM: &str = "import";
/// The extension of the blob that describes the files of one part.
pub(crate) const PART_EXTENSION: &str = "part";

/// A hash of the producer and the sequence that an import is committed under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportId(u64, u64);

/// The files that one batch of the log consists of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Import {
    pub id: ImportId,
    pub table: TableId,
    /// Whether every shard needs all the rows.
    pub is_replicated: bool,
    /// The [weight](deltaflow_model::weight) of the files that replicas apply at one time.
    pub step_weight: usize,
    /// The files, in the order in which they apply.
    pub files: Vec<StagedFile>,
}

/// A file of upserts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StagedFile {
    pub blob: BlobName,
    pub rows: usize,
    pub weight: usize,
    /// An estimate of the rows' size before compression, and the size of the blob.
    pub bytes: usize,
    pub stored_bytes: usize,
    /// The latest event time in the file, or the largest possible time if the table has no retention.
    pub newest: EventTime,
    /// Whether the rows are grouped by their routing slots.
    pub is_grouped: bool,
}

/// An import that was committed lately.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommittedImport {
    id: ImportId,
    stamp: CommitTime,
}

impl ImportId {
    fn of(producer: &str, sequence: i64) -> Self {
        let hash = xxh3_128_with_seed(&[&sequence.to_le_bytes(), producer.as_bytes()].concat(), 0);
        Self((hash >> 64) as u64, hash as u64)
    }

    fn digits(self) -> String {
        format!("{:016x}{:016x}", self.0, self.1)
    }

    /// The path of a file of this import, which must be committed by `deadline`.
    fn path_of_file(self, table: TableId, deadline: CommitTime, unique: &str) -> String {
        format!("{TABLES}/{}/{STEM}-{deadline}-{}-{unique}", table.0, self.digits())
    }
}

impl Import {
    pub(crate) fn weight(&self) -> usize {
        self.files.iter().map(|file| file.weight).sum()
    }

    /// The most that the import adds to a tick.
    pub(crate) fn max_tick_bytes(&self) -> usize {
        (1 + self.files.len()) * FILE_TICK_BYTES
    }
}

impl TickEntry {
    /// The imports that the tick commits. They apply before its other rows.
    pub(crate) fn imports(&self) -> impl Iterator<Item = &Arc<Import>> {
        self.admitted.iter().filter_map(|admission| admission.import.as_ref())
    }

    /// The files of those imports. Whoever replays the tick needs them, as well as its [segments](Self::segments).
    pub(crate) fn imported_files(&self) -> impl Iterator<Item = &BlobName> {
        self.imports().flat_map(|import| &import.files).map(|file| &file.blob)
    }
}

impl Position {
    /// Records the imports of the tick that follows this position, and forgets old ones.
    pub(crate) fn note_imports(&mut self, entry: &TickEntry) {
        if self.imports.first().is_some_and(|oldest| entry.time.since(oldest.stamp) > REMEMBERED_FOR) {
            Arc::make_mut(&mut self.imports).retain(|import| entry.time.since(import.stamp) <= REMEMBERED_FOR);
        }
        for import in entry.imports() {
            Arc::make_mut(&mut self.imports).push(CommittedImport { id: import.id, stamp: entry.time });
        }
    }

    /// A test of whether a blob is a staged file that no tick after the time `log_start` names or can come to name. This
    /// position must be no earlier than that time.
    pub(crate) fn spent_import_files(&self, log_start: CommitTime) -> impl Fn(&BlobName) -> bool + use<> {
        let trimmed = self.imports.iter().filter(|import| import.stamp <= log_start);
        let trimmed = std::collections::BTreeSet::from_iter(trimmed.map(|import| import.id.digits()));
        move |blob| match Vec::from_iter(blob.stem().split('-'))[..] {
            [STEM, deadline, id, ..] => {
                let has_passed = |deadline| CommitTime(deadline).saturating_add(ADMISSION_WINDOW) <= log_start;
                trimmed.contains(id) || deadline.parse().is_ok_and(has_passed)
            }
            _ => false,
        }
    }
}
