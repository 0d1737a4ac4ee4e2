//! Divides a large table into *key ranges*, a few files at a time, and passes its changes down to them.
//!
//! The table's changes are first gathered together, so that a few of them do not make a file in every range.
//!
//! ```text
//!                                    ┌─▶ deferred ─▶ files of the keys below 300 ◀─┐
//! changes ─▶ deferred for the table ─┼─▶ deferred ─▶ files of the keys from 300  ◀─┼─ undivided files
//!                                    └─▶ deferred ─▶ files of the keys from 700  ◀─┘
//! ```
//!
//! To divide a table, or one of its ranges again, only sets new bounds. Its files and changes become the table's own, and
//! later snapshots move them into the ranges as the [pace](RewritePace) allows.
//!
//! Invariant: a range holds only rows and changes of its own keys. Its changes are earlier than those of the same keys that
//! the table itself defers, and it applies none that may hit an undivided file. See `journal/compacting-in-key-ranges.md` and
//! `journal/dividing-a-few-files-at-a-time.md`.

use std::cmp::Reverse;

use deltaflow_model::{Chunk, Result};
use itertools::Itertools;

use super::{KeyRangeFiles, TableFiles, steps_of};
use crate::compaction::deferred::{self, ChangeFile, ChangeSummary};
use crate::compaction::key_bounds::KeyBounds;
use crate::compaction::pace::RewritePace;
use crate::compaction::table_writer::{RowFile, TableWriter};

/// Bounds are chosen among the keys of this many files of changes, which may hold several million.
const SAMPLED_FILES: usize = 8;

impl TableFiles {
    pub(super) fn bounds(&self) -> KeyBounds {
        KeyBounds::new(self.ranges.iter().map(|range| range.from).collect())
    }

    /// Divides the range `at` this index, or else the table, into as many as `count` ranges. If the keys of its changes cannot be
    /// told apart by their prefixes, this applies a step of those instead. Returns whether it has divided.
    pub(super) async fn divide_or_apply(
        &mut self,
        at: Option<usize>,
        count: usize,
        writer: &TableWriter,
    ) -> Result<bool> {
        let has_divided = self.divide(at, count, writer).await?;
        if !has_divided {
            // No pace would keep up with such changes, so this is not counted against it.
            self.part(at).apply_oldest(writer).await?;
        }
        Ok(has_divided)
    }

    /// Sets new bounds, which share the keys of the changes equally, if it can. If it fails, it has changed nothing.
    pub(super) async fn divide(&mut self, at: Option<usize>, count: usize, writer: &TableWriter) -> Result<bool> {
        let bounds = self.part(at).choose_bounds(count, writer).await?;
        if bounds.starts().len() < 2 {
            return Ok(false);
        }
        let ranges = bounds.starts().iter().map(|&from| KeyRangeFiles { from, content: Self::default() });
        if let Some(at) = at {
            let former = self.ranges.splice(at..=at, ranges).next().expect("one range is replaced");
            self.ranges[at].from = former.from;
            self.files.extend(former.content.files);
            self.deferred.splice(..0, former.content.deferred);
        } else {
            self.ranges = ranges.collect();
        }
        tracing::info!("compaction begins to divide files of \"{}\" into key ranges. It has {self}", writer.table.name);
        Ok(true)
    }

    /// The range `at` this index, or else the table itself.
    pub(super) fn part(&mut self, at: Option<usize>) -> &mut Self {
        if let Some(at) = at { &mut self.ranges[at].content } else { self }
    }

    async fn choose_bounds(&self, count: usize, writer: &TableWriter) -> Result<KeyBounds> {
        let largest = self.deferred.iter().sorted_by_key(|file| Reverse(file.rows)).take(SAMPLED_FILES).collect_vec();
        let total_rows = largest.iter().map(|file| file.rows).sum();
        let mut keys = Vec::new();
        for file in largest {
            keys.extend(KeyBounds::sample(&writer.table, writer.read(&file.blob).await?, total_rows).await);
        }
        Ok(KeyBounds::among(keys, count))
    }

    /// Does as much as the `pace` allows of what a divided table has waiting. No change may be on its way to a range.
    pub(super) async fn tend_ranges(&mut self, pace: &mut RewritePace, writer: &TableWriter) -> Result<()> {
        loop {
            // Step 1: divide files, since the ranges' changes wait for them.
            let is_allowed = |file: &RowFile| {
                let is_allowed = !pace.is_used_up();
                pace.spend(if is_allowed { file.bytes } else { 0 });
                is_allowed
            };
            self.divide_files(is_allowed, writer).await?;

            // Step 2: pass down changes. The first step of them takes no allowance, so they go faster than they come. No range
            // applies any until all are down, or it would be rewritten for each step.
            let mut is_first = true;
            while ChangeSummary::of_files(&self.deferred, writer).should_pass_down(writer) {
                if !std::mem::take(&mut is_first) && pace.is_used_up() {
                    return Ok(());
                }
                let oldest = deferred::take_oldest(&mut self.deferred, writer);
                pace.spend(ChangeSummary::of_files(&oldest, writer).bytes);
                self.pass_down(oldest, Vec::new(), &mut RewritePace::halted(), writer).await?;
            }

            // Step 3: apply the changes that have become due. One range at a time may be divided.
            let mut too_large = None;
            for (at, range) in self.ranges.iter_mut().enumerate().filter(|(_, it)| !it.content.deferred.is_empty()) {
                let none = Chunk::empty(&writer.table.layouts());
                let summary = ChangeSummary::of_files(&[], writer);
                let count = range.content.apply_or_defer(none, summary, &self.files, pace, writer).await?;
                too_large = too_large.or(count.map(|count| (at, count)));
            }
            let Some((at, count)) = too_large.filter(|_| self.files.is_empty()) else { return Ok(()) };
            if !self.divide_or_apply(Some(at), count, writer).await? {
                return Ok(());
            }
        }
    }

    /// Moves undivided files into the ranges. One whose keys cross a bound must be rewritten, and stays unless that
    /// `is_allowed`. So keys that came in order cost little.
    pub(super) async fn divide_files(
        &mut self,
        mut is_allowed: impl FnMut(&RowFile) -> bool,
        writer: &TableWriter,
    ) -> Result<()> {
        let bounds = self.bounds();
        let moves = |file: &&RowFile| bounds.range_of(file.keys).is_some() || is_allowed(file);
        let moving = self.files.iter().filter(moves).cloned().collect_vec();
        let blobs = std::collections::BTreeSet::from_iter(moving.iter().map(|file| file.blob.clone()));
        let divided = writer.together(moving.into_iter().map(|file| writer.divide(file, &bounds)).collect()).await?;
        self.files.retain(|file| !blobs.contains(&file.blob));
        for (range, file) in divided.into_iter().flatten() {
            self.ranges[range].content.files.push(file);
        }
        Ok(())
    }

    /// Gives each range its own among the table's oldest `deferred` changes and the `latest`, to apply or to defer.
    pub(super) async fn pass_down(
        &mut self,
        deferred: Vec<ChangeFile>,
        latest: Vec<Chunk>,
        pace: &mut RewritePace,
        writer: &TableWriter,
    ) -> Result<()> {
        let generation = ChangeSummary::of_files(&deferred, writer).generation;
        let mut steps = steps_of(deferred, latest, writer.step_bytes / 2, writer);
        while let Some(changes) = steps.next(&writer.file_store).await? {
            let pieces = self.bounds().split(&writer.table, changes).await;
            for (range, piece) in self.ranges.iter_mut().zip(pieces).filter(|(_, piece)| !piece.is_empty()) {
                let (summary, piece) = ChangeSummary::of(piece, generation, writer).await;
                range.content.apply_or_defer(piece, summary, &self.files, pace, writer).await?;
            }
        }
        Ok(())
    }

    /// Gives the keys of each empty range to its neighbor, unless the range may be waiting for its files or changes.
    pub(super) fn drop_empty_ranges(&mut self, writer: &TableWriter) {
        if self.files.is_empty() && !ChangeSummary::of_files(&self.deferred, writer).should_pass_down(writer) {
            self.ranges.retain(|range| range.content.blobs().next().is_some());
        }
    }
}
