//! Keeps changes in files of their own until they are worth the rewriting that they cause, and decides when that is.
//!
//! Invariant: files are rewritten in proportion to the changes, apart from [`OVERDUE_BYTES_PER_GENERATION`] for changes
//! that have waited too long. So compaction that keeps up with some rate of changes does so however large the table grows.

use deltaflow_model::{Chunk, Result};
use serde::{Deserialize, Serialize};

use super::net::KeySpan;
use super::size::{RowSizes, SMALL_FILE_BYTES, SMALL_FILES_MERGED, estimate};
use super::steps::CompactionSteps;
use super::table_writer::TableWriter;
use crate::BlobName;
use crate::tasks::offload;

/// Changes are deferred if applying them would rewrite more than this many bytes for each byte of changes. Those that fill
/// their room may rewrite twice as much, so that files are not divided for a small gain.
const MAX_WRITE_AMPLIFICATION: usize = 4;
/// Deferred changes fill their room at either of these limits, or at half a step. The limit in bytes is about what two
/// million narrow rows take in memory.
const MAX_DEFERRED_ROWS: usize = 2_000_000;
const MAX_DEFERRED_BYTES: usize = 128 << 20;
/// Changes are overdue after ten minutes, or in a large table after one generation for each so many of its bytes. A mebibyte
/// a second is a few percent of what one core rewrites.
const MAX_DEFERRED_GENERATIONS: u64 = 60;
const OVERDUE_BYTES_PER_GENERATION: usize = 10 << 20;
/// This much may be rewritten at once, beyond what the latest changes pay for. It delays a snapshot by some ten seconds, and
/// is all of a table whose changes wait for ten minutes at most.
const MAX_BURST_BYTES: usize = MAX_DEFERRED_GENERATIONS as usize * OVERDUE_BYTES_PER_GENERATION;
/// Files are divided into no more ranges than this at once, which leaves a sixteenth of a file in each.
const MAX_NEW_RANGES: usize = 16;
/// Files of changes are merged in this many tiers of size, which end at [`SMALL_FILE_BYTES`]. The first ends at about 3 kB.
const MERGED_TIERS: u32 = 4;

/// A file of deferred changes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChangeFile {
    pub blob: BlobName,
    pub rows: usize,
    bytes: usize,
    /// The keys of the earlier rows that these changes may remove.
    pub hits: KeySpan,
    /// The generation that first deferred any of the changes.
    pub generation: u64,
}

/// The size, the keys and the age of some changes, with the same meanings as in a [`ChangeFile`].
#[derive(Clone, Copy)]
pub(super) struct ChangeSummary {
    rows: usize,
    bytes: usize,
    pub hits: KeySpan,
    pub generation: u64,
}

/// What to do with the changes to some files.
pub(super) enum RewriteDecision {
    Defer,
    Apply,
    /// Divide the files into this many key ranges, each of which can defer as many changes as they all could.
    Divide(usize),
}

/// Limits the rewriting of one table while it takes in one buffer of changes. Random changes make all its ranges due at
/// about the same time, and to rewrite them at once would hold up every table's snapshot.
pub(super) struct RewritePace {
    /// How much more may be rewritten. The rewrite that crosses the limit is still made.
    allowed_bytes: usize,
    overdue_after_generations: u64,
}

impl RewritePace {
    /// The pace for a table whose files have this size.
    pub(super) fn new(table_bytes: usize) -> Self {
        let generations = (table_bytes / OVERDUE_BYTES_PER_GENERATION) as u64;
        Self { allowed_bytes: MAX_BURST_BYTES, overdue_after_generations: generations.max(MAX_DEFERRED_GENERATIONS) }
    }

    /// A pace at which every change that would rewrite a file is deferred.
    pub(super) fn halted() -> Self {
        Self { allowed_bytes: 0, ..Self::new(0) }
    }

    /// Allows for the most rewriting that these new `changes` will cause.
    pub(super) fn note_changes(&mut self, changes: ChangeSummary) {
        self.allowed_bytes += 2 * MAX_WRITE_AMPLIFICATION * changes.bytes;
    }

    /// Decides about `changes` that may hit files of `hit_bytes`.
    ///
    /// For example, 10 MB of changes are applied to 40 MB of files. For 70 MB they are deferred unless they fill their room,
    /// and for 240 MB the files are then divided into six ranges.
    pub(super) fn decide(&mut self, changes: ChangeSummary, hit_bytes: usize, writer: &TableWriter) -> RewriteDecision {
        let paid_bytes = changes.paid_bytes();
        let is_overdue = changes.generation + self.overdue_after_generations <= writer.file_store.generation();
        let max_bytes = match (is_overdue, changes.fills_room(writer)) {
            _ if self.allowed_bytes == 0 && hit_bytes > 0 => return RewriteDecision::Defer,
            (_, true) => 2 * paid_bytes,
            (true, false) => MAX_BURST_BYTES.max(paid_bytes),
            (false, false) if hit_bytes > paid_bytes => return RewriteDecision::Defer,
            (false, false) => paid_bytes,
        };
        self.allowed_bytes = self.allowed_bytes.saturating_sub(hit_bytes);
        if hit_bytes <= max_bytes {
            RewriteDecision::Apply
        } else {
            RewriteDecision::Divide(hit_bytes.div_ceil(paid_bytes).min(MAX_NEW_RANGES))
        }
    }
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

    /// Whether further changes would no longer fit in memory together with these.
    fn fills_room(self, writer: &TableWriter) -> bool {
        let fills_step = self.bytes + self.rows * writer.table.fixed_row_bytes() > writer.step_bytes / 2;
        self.rows >= MAX_DEFERRED_ROWS || self.bytes >= MAX_DEFERRED_BYTES || fills_step
    }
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
    for tier in (0..MERGED_TIERS).rev().filter(|_| writer.may_rewrite) {
        let max_bytes = SMALL_FILE_BYTES / SMALL_FILES_MERGED.pow(tier);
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
