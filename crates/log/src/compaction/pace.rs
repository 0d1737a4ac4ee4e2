//! Decides when deferred changes are applied, and limits how much of a table is rewritten for one snapshot.
//!
//! Rewriting draws on an allowance. New changes add to it in proportion to their size, and each snapshot adds a little.
//!
//! Invariant: the rewriting between two snapshots follows the changes between them, and never the size of the table. So
//! compaction that keeps up with some rate of changes does so however large the table grows. See
//! `journal/dividing-a-few-files-at-a-time.md`.

use super::deferred::{ChangeSummary, MAX_DEFERRED_GENERATIONS, MAX_WRITE_AMPLIFICATION};
use super::table_writer::TableWriter;

/// The changes of a large table are overdue after one generation for each so many of its bytes. A mebibyte a second is a few
/// percent of what one core rewrites.
const OVERDUE_BYTES_PER_GENERATION: usize = 10 << 20;
/// This much may be rewritten at once, beyond what the latest changes pay for. It delays a snapshot by some ten seconds, and
/// is all of a table whose changes wait for ten minutes at most.
pub(super) const MAX_BURST_BYTES: usize = MAX_DEFERRED_GENERATIONS as usize * OVERDUE_BYTES_PER_GENERATION;
/// It takes this many snapshots to earn a burst again. So work that lasts for hours takes about a tenth of the time.
const GENERATIONS_PER_BURST: usize = 10;
/// Files are divided into no more ranges than this at once, which leaves a sixteenth of a file in each.
const MAX_NEW_RANGES: usize = 16;

/// What to do with the changes to some files.
pub(super) enum RewriteDecision {
    Defer,
    /// Apply one step of the changes.
    Apply,
    /// Divide the files into this many key ranges, each of which can apply as many changes at once as they all could.
    Divide(usize),
}

/// The part of a table's allowance that was used up as of some generation. A new compactor begins with none used.
#[derive(Clone, Copy, Default)]
pub(super) struct RewriteDebt {
    bytes: usize,
    generation: u64,
}

/// Limits the rewriting of one table while it takes in one buffer of changes. Random changes make all its ranges due at
/// about the same time, and to rewrite them at once would hold up every table's snapshot.
pub(super) struct RewritePace {
    /// How much may be rewritten. The rewrite that crosses the limit is still made.
    allowed_bytes: isize,
    spent_bytes: usize,
    overdue_after_generations: u64,
    /// Whether changes are due as soon as they do not fit in one step, because all are about to be applied.
    is_hurried: bool,
}

impl RewritePace {
    /// The pace for a table whose files have this size, and which has this `debt`.
    pub(super) fn new(table_bytes: usize, debt: RewriteDebt, writer: &TableWriter) -> Self {
        let passed = writer.file_store.generation().saturating_sub(debt.generation) as usize;
        let debt_bytes = debt.bytes.saturating_sub(passed.saturating_mul(writer.burst_bytes / GENERATIONS_PER_BURST));
        let generations = (table_bytes / OVERDUE_BYTES_PER_GENERATION) as u64;
        Self {
            allowed_bytes: writer.burst_bytes as isize - debt_bytes as isize,
            spent_bytes: 0,
            overdue_after_generations: generations.max(MAX_DEFERRED_GENERATIONS),
            is_hurried: false,
        }
    }

    /// A pace at which every change that would rewrite a file is deferred.
    pub(super) fn halted() -> Self {
        Self { allowed_bytes: 0, spent_bytes: 0, overdue_after_generations: u64::MAX, is_hurried: false }
    }

    /// A pace that finishes all division, and leaves no files with more than a step of changes.
    pub(super) fn unlimited() -> Self {
        Self { allowed_bytes: isize::MAX / 2, is_hurried: true, ..Self::halted() }
    }

    /// What the table's next pace begins with.
    pub(super) fn debt(&self, writer: &TableWriter) -> RewriteDebt {
        let bytes = (writer.burst_bytes + self.spent_bytes).saturating_add_signed(-self.allowed_bytes);
        RewriteDebt { bytes, generation: writer.file_store.generation() }
    }

    /// Allows for the most rewriting that these new `changes` will cause.
    pub(super) fn note_changes(&mut self, changes: ChangeSummary) {
        self.allowed_bytes += (2 * MAX_WRITE_AMPLIFICATION * changes.bytes) as isize;
    }

    /// Records that files of this size are rewritten.
    pub(super) fn spend(&mut self, bytes: usize) {
        self.spent_bytes += bytes;
    }

    pub(super) fn spent_bytes(&self) -> usize {
        self.spent_bytes
    }

    pub(super) fn is_used_up(&self) -> bool {
        self.spent_bytes as isize >= self.allowed_bytes
    }

    /// Decides about `changes` that may hit files of `hit_bytes`. Those that fill their room are worth twice the usual
    /// rewriting, so that files are not divided for a small gain.
    ///
    /// For example, with a room of 20 MB, 10 MB of changes are applied to 40 MB of files, and 20 MB to 160 MB. For 480 MB of
    /// files they wait until there are 60 MB, and the files are then divided into six ranges.
    pub(super) fn decide(&self, changes: ChangeSummary, hit_bytes: usize, writer: &TableWriter) -> RewriteDecision {
        let is_overdue =
            writer.file_store.generation().saturating_sub(changes.generation) >= self.overdue_after_generations;
        let fills_room = changes.fills_room(writer);
        let factor = if fills_room { 2 } else { 1 };
        // A backup reads the files that changes with versions may hit once for each step of those, so they must not pile up.
        let cannot_wait = is_overdue || fills_room && writer.table.versioning.is_some();
        let is_due =
            cannot_wait || self.is_hurried && !changes.fits_step(writer) || hit_bytes <= factor * changes.paid_bytes();
        let paid_bytes = changes.paid_bytes_per_room(writer);
        if !is_due || self.is_used_up() && (hit_bytes > 0 || !changes.fits_step(writer)) {
            RewriteDecision::Defer
        } else if hit_bytes <= factor * paid_bytes || !fills_room && hit_bytes <= writer.burst_bytes {
            RewriteDecision::Apply
        } else {
            RewriteDecision::Divide(hit_bytes.div_ceil(paid_bytes).min(MAX_NEW_RANGES))
        }
    }
}
