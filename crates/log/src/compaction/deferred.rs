//! Keeps changes in files of their own until they are worth the rewriting that they cause.
//!
//! Deferred changes take no memory. Their *room* is as many of them as can be applied together with as many again.

use deltaflow_model::{Chunk, Result};
use serde::{Deserialize, Serialize};

use super::net::KeySpan;
use super::size::{PACKING_RATIO, RowSizes, SMALL_FILE_BYTES, SMALL_FILES_MERGED, estimate};
use super::steps::CompactionSteps;
use super::table_writer::TableWriter;
use crate::BlobName;
use crate::tasks::offload;

/// Changes are worth rewriting this many bytes of files for each of their own.
pub(super) const MAX_WRITE_AMPLIFICATION: usize = 4;
/// Deferred changes fill their room at either of these limits, or at half a step. The limit in bytes is about what two
/// million narrow rows take in memory.
const MAX_DEFERRED_ROWS: usize = 2_000_000;
const MAX_DEFERRED_BYTES: usize = 128 << 20;
/// Changes wait for ten minutes, unless their table is large.
pub(super) const MAX_DEFERRED_GENERATIONS: u64 = 60;
/// Files of changes are merged in this many tiers of size, which end at [`SMALL_FILE_BYTES`]. The first ends at about 3 kB.
const MERGED_TIERS: u32 = 4;

/// A file of deferred changes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChangeFile {
    pub blob: BlobName,
    pub rows: usize,
    pub bytes: usize,
    /// The keys of the earlier rows that these changes may remove.
    pub hits: KeySpan,
    /// The generation that first deferred any of the changes.
    pub generation: u64,
}

/// The size, the keys and the age of some changes, with the same meanings as in a [`ChangeFile`].
#[derive(Clone, Copy)]
pub(super) struct ChangeSummary {
    rows: usize,
    pub bytes: usize,
    pub hits: KeySpan,
    pub generation: u64,
}

impl ChangeSummary {
    /// Sums up `changes` that date from this `generation`, and gives them back.
    pub(super) async fn of(changes: Chunk, generation: u64, writer: &TableWriter) -> (Self, Chunk) {
        let table = writer.table.clone();
        let summarize = move || {
            let bytes = estimate(&table.fields, &changes);
            (Self { rows: changes.len(), bytes, hits: KeySpan::hit_by(&table, &changes), generation }, changes)
        };
        offload(summarize).await
    }

    /// Sums up some `files` of changes.
    pub(super) fn of_files(files: &[ChangeFile], writer: &TableWriter) -> Self {
        Self { rows: 0, bytes: 0, hits: KeySpan::EMPTY, generation: writer.file_store.generation() }.after(files)
    }

    /// The summary of these changes together with the `earlier` ones.
    pub(super) fn after(self, earlier: &[ChangeFile]) -> Self {
        earlier.iter().fold(self, |sum, file| Self {
            rows: sum.rows + file.rows,
            bytes: sum.bytes + file.bytes,
            hits: sum.hits.union(file.hits),
            generation: sum.generation.min(file.generation),
        })
    }

    /// The size of the files that these changes are worth rewriting.
    pub(super) fn paid_bytes(self) -> usize {
        SMALL_FILE_BYTES + MAX_WRITE_AMPLIFICATION * self.bytes
    }

    /// Whether a divided table should pass these changes to its ranges, which must have them before they are overdue.
    pub(super) fn should_pass_down(self, writer: &TableWriter) -> bool {
        self.fills_room(writer) || self.generation + MAX_DEFERRED_GENERATIONS <= writer.file_store.generation()
    }

    /// The size of the files that one room of these changes is worth rewriting.
    pub(super) fn paid_bytes_per_room(self, writer: &TableWriter) -> usize {
        Self { bytes: (self.bytes as f64 / self.rooms(writer).max(1.0)) as usize, ..self }.paid_bytes()
    }

    /// Whether further changes would no longer fit in memory together with these.
    pub(super) fn fills_room(self, writer: &TableWriter) -> bool {
        self.rooms(writer) >= 1.0
    }

    /// Whether these changes can be applied in one step.
    pub(super) fn fits_step(self, writer: &TableWriter) -> bool {
        self.rooms(writer) <= 2.0
    }

    /// How many times these changes fill their room.
    fn rooms(self, writer: &TableWriter) -> f64 {
        let memory_bytes = self.bytes + self.rows * writer.table.fixed_row_bytes();
        let limits =
            [(self.rows, MAX_DEFERRED_ROWS), (self.bytes, MAX_DEFERRED_BYTES), (memory_bytes, writer.step_bytes / 2)];
        limits.into_iter().map(|(used, limit)| used as f64 / limit as f64).fold(0.0, f64::max)
    }
}

/// Takes out as many of the oldest `deferred` files as fit in one step, and at least one if there is any.
pub(super) fn take_oldest(deferred: &mut Vec<ChangeFile>, writer: &TableWriter) -> Vec<ChangeFile> {
    let fits = |&count: &usize| count == 1 || ChangeSummary::of_files(&deferred[..count], writer).fits_step(writer);
    let count = (1..=deferred.len()).take_while(fits).count();
    deferred.drain(..count).collect()
}

/// Adds `changes`, which have this `summary`, to the `deferred` ones. The last files are merged whenever enough of them are
/// in one tier of size, so changes that trickle in for hours make few files, and each is copied only a few times.
pub(super) async fn push(
    deferred: &mut Vec<ChangeFile>,
    changes: Chunk,
    summary: ChangeSummary,
    writer: &TableWriter,
) -> Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    write(deferred, changes, summary, writer).await?;
    // What a merge writes must be too large to be merged again, however small the step.
    let small_bytes = SMALL_FILE_BYTES.min(writer.step_bytes / 4 / PACKING_RATIO);
    for tier in (0..MERGED_TIERS).rev().filter(|_| writer.may_rewrite) {
        let max_bytes = small_bytes / SMALL_FILES_MERGED.pow(tier);
        let min_bytes = if tier + 1 == MERGED_TIERS { 0 } else { max_bytes / SMALL_FILES_MERGED };
        let first = deferred.iter().rposition(|file| file.bytes >= max_bytes).map_or(0, |large| large + 1);
        if deferred[first..].iter().filter(|file| file.bytes >= min_bytes).count() < SMALL_FILES_MERGED {
            continue;
        }
        let merged = deferred.split_off(first);
        let summary = summary.after(&merged);
        let blobs = merged.into_iter().map(|file| file.blob).collect();
        let mut steps = CompactionSteps::new(&writer.table, writer.step_bytes / 2, blobs, Vec::new());
        while let Some(changes) = steps.next(&writer.file_store).await? {
            write(deferred, changes, summary, writer).await?;
        }
    }
    Ok(())
}

/// Writes `changes` as further `deferred` files. They are among the changes that have this `summary`.
async fn write(
    deferred: &mut Vec<ChangeFile>,
    changes: Chunk,
    summary: ChangeSummary,
    writer: &TableWriter,
) -> Result<()> {
    let ChangeSummary { hits, generation, .. } = summary;
    let fields = &writer.table.fields;
    for file in RowSizes::of(fields, &changes).files(changes.positions()) {
        let changes = changes.slice(file);
        let rows = changes.len();
        let bytes = estimate(fields, &changes);
        let blob = writer.file_store.write_changes(&writer.table, changes).await?.name;
        deferred.push(ChangeFile { blob, rows, bytes, hits, generation });
    }
    Ok(())
}
