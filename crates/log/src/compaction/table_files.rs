//! Applies changes to the files of one table.
//!
//! The rows of new keys are [appended](appends). Any other upsert or delete means rewriting the file that it hits.
//! Where that would cost far more than the changes
//! themselves, the changes are [deferred] until there are enough of them, and meanwhile the Parquet files
//! show the table as it was a little earlier.
//!
//! Changes are applied in memory, so in a large table enough of them would not fit. Such a table is divided into *key
//! ranges*, each of which defers and applies its own changes as a small table does. The table's changes are first gathered
//! together, so that a few of them do not make a file in every range.
//!
//! ```text
//!                                    ┌─▶ deferred ─▶ files of the keys below 300
//! changes ─▶ deferred for the table ─┼─▶ deferred ─▶ files of the keys from 300
//!                                    └─▶ deferred ─▶ files of the keys from 700
//! ```
//!
//! Invariant: a range holds only rows and changes of its own keys, and they are all earlier than the changes that the
//! table itself defers. See `journal/compacting-in-key-ranges.md`.

mod appends;
mod erasure;
mod piecemeal;

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::Purge;
use deltaflow_model::{Chunk, EventTime, Result};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

pub(super) use self::erasure::{ErasedFiles, erase_changes};
use self::piecemeal::UnfinishedPurge;
use super::deferred::{self, ChangeFile, ChangeSummary, RewriteDecision, RewritePace};
use super::key_bounds::KeyBounds;
use super::net::{KeySpan, NetChanges, Prefix};
use super::size::{SMALL_FILE_BYTES, SMALL_FILES_MERGED};
use super::steps::CompactionSteps;
use super::table_writer::{RowFile, TableWriter};
use super::versioned::VersionedChanges;
use crate::BlobName;
use crate::tasks::offload;

/// How many files are divided into periods at a time, when a table has been given a retention. That is a few million
/// rows, which delays a snapshot by about a second.
const FILES_DIVIDED_AT_ONCE: usize = 4;

/// The files that hold one table, or one of its key ranges.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TableFiles {
    /// The rows, unless they are divided among `ranges`.
    files: Vec<RowFile>,
    /// Changes that have yet to be applied to the files' rows or passed to the ranges, in order.
    deferred: Vec<ChangeFile>,
    /// The key ranges in rising order, if the table is divided. They have no ranges of their own.
    ranges: Vec<KeyRangeFiles>,
    /// The purges that the disk has had no room to finish, oldest first. A range has none of its own.
    purges: Vec<UnfinishedPurge>,
}

/// The files of the keys from one bound up to that of the next range. The first range also has all lower keys.
#[derive(Clone, Serialize, Deserialize)]
struct KeyRangeFiles {
    from: Prefix,
    content: TableFiles,
}

impl TableFiles {
    /// The table's blobs, in the order in which they must be applied.
    pub(super) fn blobs(&self) -> impl Iterator<Item = &BlobName> {
        self.grouped_blobs().map(|(blob, _)| blob)
    }

    /// Those of the [blobs](Self::blobs) of a table with a key that may have some of these `keys`.
    pub(super) fn blobs_among(&self, keys: KeySpan) -> impl Iterator<Item = &BlobName> {
        let rows = self.parts().flat_map(|part| &part.files).map(|file| (&file.blob, file.keys));
        let changes = self.parts().flat_map(|part| &part.deferred).map(|file| (&file.blob, file.hits));
        rows.chain(changes).filter(move |(_, span)| span.overlaps(keys)).map(|(blob, _)| blob)
    }

    pub(super) fn row_files(&self) -> impl Iterator<Item = &BlobName> {
        self.parts().flat_map(|part| &part.files).map(|file| &file.blob)
    }

    /// The files of deferred changes: first those of each range, and then the table's own, which are later.
    pub(super) fn deferred_in_turns(&self) -> [Vec<Vec<&BlobName>>; 2] {
        let blobs = |part| Self::own_deferred(part).collect();
        [self.ranges.iter().map(|range| blobs(&range.content)).collect(), vec![blobs(self)]]
    }

    fn own_deferred(&self) -> impl Iterator<Item = &BlobName> {
        self.deferred.iter().map(|changes| &changes.blob)
    }

    /// The room that is taken by the files that have no row later than this event `time`.
    pub(super) fn bytes_through(&self, time: EventTime) -> u64 {
        self.parts().flat_map(|part| &part.files).filter(|file| file.newest <= time).map(RowFile::room).sum()
    }

    #[cfg(test)]
    pub(super) fn range_starts(&self) -> impl Iterator<Item = Prefix> {
        self.ranges.iter().map(|range| range.from)
    }

    /// Adds the files of further rows of a table that only grows.
    pub(super) fn extend(&mut self, appended: Self) {
        assert!(appended.deferred.is_empty() && self.ranges.is_empty(), "changes that hit no file are never deferred");
        self.files.extend(appended.files);
    }

    /// Adds files that an import has staged for a table that only grows.
    pub(super) fn adopt(&mut self, files: impl Iterator<Item = RowFile>) {
        self.files.extend(files);
    }

    /// The [blobs](Self::blobs), each with the columns by whose slots its rows are grouped.
    pub(super) fn grouped_blobs(&self) -> impl Iterator<Item = (&BlobName, &[usize])> {
        let rows = self.parts().flat_map(|part| &part.files).map(|file| (&file.blob, &file.grouped_by[..]));
        rows.chain(self.parts().flat_map(Self::own_deferred).map(|blob| (blob, &[][..])))
    }

    /// Drops the expired files, applies or defers `changes`, and merges small files.
    pub(super) async fn absorb(mut self, changes: Vec<Chunk>, writer: TableWriter) -> Result<Self> {
        self.leaves().for_each(|leaf| leaf.files.retain(|file| writer.periods.of(file.newest).is_some()));
        let table_bytes = self.parts().flat_map(|part| &part.files).map(|file| file.bytes).sum();
        let mut pace = RewritePace::new(table_bytes);

        // The changes may have to be applied together with deferred ones, so each of the two gets half a step.
        let mut steps = CompactionSteps::new(&writer.table, writer.step_bytes / 2, Vec::new(), changes);
        let first = steps.next(&writer.file_store).await?;
        self.take_in(first.unwrap_or_else(|| Chunk::empty(&writer.table.layouts())), &mut pace, &writer).await?;
        while let Some(changes) = steps.next(&writer.file_store).await? {
            self.take_in(changes, &mut pace, &writer).await?;
        }
        // The keys of an empty range go to its neighbor.
        self.ranges.retain(|range| range.content.blobs().next().is_some());
        if writer.may_rewrite {
            let mut has_divided = false;
            for leaf in self.leaves() {
                has_divided = has_divided || leaf.divide_some_files(&writer).await?;
            }
            let merges = self.leaves().map(|leaf| leaf.merge_small_files(&writer)).collect();
            writer.together(merges).await?;
        }
        Ok(self)
    }

    /// Reads every file, and rewrites those that hold a purged row.
    pub(super) async fn purge(mut self, purge: &Arc<Purge>, writer: &TableWriter) -> Result<Self> {
        // The changes that were deferred decide which rows the table holds, and may hold purged rows themselves.
        if !self.ranges.is_empty() {
            self.pass_down(Vec::new(), writer.file_store.generation(), &mut RewritePace::halted(), writer).await?;
        }
        for leaf in self.leaves() {
            leaf.apply(Vec::new(), writer).await?;
            let rewrites = std::mem::take(&mut leaf.files).into_iter().map(|file| writer.purge(file, purge.clone()));
            let rewrites = rewrites.collect();
            leaf.files.extend(writer.together(rewrites).await?.into_iter().flatten());
        }
        self.renew_bounds();
        Ok(self)
    }

    /// Begins each range at a key that it holds, since its bound may be the beginning of a purged key. No change may be deferred.
    fn renew_bounds(&mut self) {
        let first_key = |range: &KeyRangeFiles| range.content.files.iter().map(|file| file.keys.min).min();
        self.ranges.retain_mut(|range| first_key(range).map(|first| range.from = first).is_some());
    }

    /// The ranges, and then the table itself.
    fn parts(&self) -> impl Iterator<Item = &Self> {
        self.ranges.iter().map(|range| &range.content).chain([self])
    }

    /// The ranges, or the table itself if it is not divided.
    fn leaves(&mut self) -> std::vec::IntoIter<&mut Self> {
        let is_whole = self.ranges.is_empty();
        if is_whole { vec![self] } else { self.ranges.iter_mut().map(|range| &mut range.content).collect() }.into_iter()
    }

    /// Takes in up to half a step of the table's latest `changes`.
    async fn take_in(&mut self, changes: Chunk, pace: &mut RewritePace, writer: &TableWriter) -> Result<()> {
        let generation = writer.file_store.generation();
        let (latest, changes) = ChangeSummary::of(changes, generation, writer).await;
        pace.note_changes(latest);
        if self.ranges.is_empty() {
            return self.apply_or_defer(changes, latest, pace, writer).await;
        }
        let all = latest.after(&self.deferred);
        if writer.may_rewrite && all.should_pass_down(writer) {
            return self.pass_down(vec![changes], all.generation, pace, writer).await;
        }
        deferred::push(&mut self.deferred, changes, latest, writer).await?;
        // A range's earlier changes may have become due.
        self.offer_to_ranges(Chunk::empty(&writer.table.layouts()), generation, pace, writer).await
    }

    /// Passes the table's deferred changes and then the `latest` to its ranges. None of them is from before `generation`.
    async fn pass_down(
        &mut self,
        latest: Vec<Chunk>,
        generation: u64,
        pace: &mut RewritePace,
        writer: &TableWriter,
    ) -> Result<()> {
        let generation = self.deferred.first().map_or(generation, |first| first.generation.min(generation));
        let mut steps = self.take_deferred(latest, writer.step_bytes / 2, writer);
        while let Some(changes) = steps.next(&writer.file_store).await? {
            self.offer_to_ranges(changes, generation, pace, writer).await?;
        }
        Ok(())
    }

    /// Gives each range its own among the `changes`, which date from this `generation`, to apply or to defer.
    async fn offer_to_ranges(
        &mut self,
        changes: Chunk,
        generation: u64,
        pace: &mut RewritePace,
        writer: &TableWriter,
    ) -> Result<()> {
        let pieces = self.bounds().split(&writer.table, changes).await;
        for (mut range, piece) in std::mem::take(&mut self.ranges).into_iter().zip(pieces) {
            if !piece.is_empty() || !range.content.deferred.is_empty() {
                let (latest, piece) = ChangeSummary::of(piece, generation, writer).await;
                range.content.apply_or_defer(piece, latest, pace, writer).await?;
            }
            // A range that has divided itself is replaced by its own ranges.
            match range.content.ranges.first_mut() {
                Some(first) => {
                    first.from = range.from;
                    self.ranges.append(&mut range.content.ranges);
                }
                None => self.ranges.push(range),
            }
        }
        Ok(())
    }

    /// Takes in `changes` to files that are not divided, which may divide them. `latest` is the summary of the changes.
    async fn apply_or_defer(
        &mut self,
        changes: Chunk,
        latest: ChangeSummary,
        pace: &mut RewritePace,
        writer: &TableWriter,
    ) -> Result<()> {
        let all = latest.after(&self.deferred);
        let hit_bytes = self.hit_bytes(all);
        let decision = match writer.may_rewrite {
            true => pace.decide(all, hit_bytes, writer),
            false if hit_bytes == 0 && self.deferred.is_empty() => RewriteDecision::Apply,
            false => RewriteDecision::Defer,
        };
        match decision {
            RewriteDecision::Defer => deferred::push(&mut self.deferred, changes, latest, writer).await,
            RewriteDecision::Apply => self.apply(vec![changes], writer).await,
            RewriteDecision::Divide(ranges) => self.divide(ranges, changes, all.generation, writer).await,
        }
    }

    /// Divides the files and their deferred changes, followed by the `latest`, into as many as `count` ranges that get equal
    /// shares of the changed keys. If those keys cannot be told apart by their prefixes, it applies the changes instead.
    async fn divide(&mut self, count: usize, latest: Chunk, generation: u64, writer: &TableWriter) -> Result<()> {
        let mut steps = self.take_deferred(vec![latest], writer.step_bytes, writer);
        let Some(first) = steps.next(&writer.file_store).await? else { return Ok(()) };
        let bounds = KeyBounds::among(&writer.table, first.clone(), count).await;
        if bounds.starts().len() < 2 {
            self.apply_step(first, writer).await?;
            return self.apply_steps(steps, writer).await;
        }

        tracing::debug!("dividing files of table {} into key ranges", writer.table.id.0);
        self.ranges = bounds.starts().iter().map(|&from| KeyRangeFiles { from, content: Self::default() }).collect();
        let mut next = Some(first);
        while let Some(changes) = next {
            for (range, piece) in self.ranges.iter_mut().zip(bounds.split(&writer.table, changes).await) {
                let (summary, piece) = ChangeSummary::of(piece, generation, writer).await;
                deferred::push(&mut range.content.deferred, piece, summary, writer).await?;
            }
            next = steps.next(&writer.file_store).await?;
        }
        // Only a file whose keys cross a bound is rewritten, so keys that came in order cost little.
        let jobs = std::mem::take(&mut self.files).into_iter().map(|file| writer.divide(file, &bounds)).collect();
        for (range, file) in writer.together(jobs).await?.into_iter().flatten() {
            self.ranges[range].content.files.push(file);
        }
        Ok(())
    }

    /// The size of the files that these `changes` may hit.
    fn hit_bytes(&self, changes: ChangeSummary) -> usize {
        self.files.iter().filter(|file| file.keys.overlaps(changes.hits)).map(|file| file.bytes).sum()
    }

    fn bounds(&self) -> KeyBounds {
        KeyBounds::new(self.ranges.iter().map(|range| range.from).collect())
    }

    /// Takes out the deferred changes, as steps of this size that go on with the `latest` changes.
    fn take_deferred(&mut self, latest: Vec<Chunk>, step_bytes: usize, writer: &TableWriter) -> CompactionSteps {
        let deferred = std::mem::take(&mut self.deferred).into_iter().map(|changes| changes.blob).collect();
        CompactionSteps::new(&writer.table, step_bytes, deferred, latest)
    }

    /// Applies the deferred changes and then the `latest`.
    async fn apply(&mut self, latest: Vec<Chunk>, writer: &TableWriter) -> Result<()> {
        let steps = self.take_deferred(latest, writer.step_bytes, writer);
        self.apply_steps(steps, writer).await
    }

    async fn apply_steps(&mut self, mut steps: CompactionSteps, writer: &TableWriter) -> Result<()> {
        while let Some(changes) = steps.next(&writer.file_store).await? {
            self.apply_step(changes, writer).await?;
        }
        Ok(())
    }

    /// Applies one step of `changes`. Only files whose keys they may hit are rewritten.
    async fn apply_step(&mut self, changes: Chunk, writer: &TableWriter) -> Result<()> {
        let table = writer.table.clone();
        if table.versioning.is_some() {
            return self.apply_versions(changes, writer).await;
        }
        let (hits, net) =
            offload(move || (KeySpan::hit_by(&table, &changes), Arc::new(NetChanges::of(&table, &changes)))).await;

        let hit = self.files.extract_if(.., |file| file.keys.overlaps(hits));
        let rewrites = hit.map(|file| writer.remove(file, net.clone()).boxed());
        let jobs = [writer.write(net.added.clone()).boxed()].into_iter().chain(rewrites).collect();
        self.files.extend(writer.together(jobs).await?.into_iter().flatten());
        Ok(())
    }

    /// The same for a table with a version column, whose new rows are known only once the files have been read.
    async fn apply_versions(&mut self, changes: Chunk, writer: &TableWriter) -> Result<()> {
        let table = writer.table.clone();
        let prepare = move || (KeySpan::hit_by(&table, &changes), Arc::new(VersionedChanges::of(&table, changes)));
        let (hits, changes) = offload(prepare).await;
        let hit = self.files.extract_if(.., |file| file.keys.overlaps(hits));
        let rewrites = hit.map(|file| writer.remove_older(file, changes.clone())).collect();
        self.files.extend(writer.together(rewrites).await?.into_iter().flatten());
        self.files.extend(writer.write(offload(move || changes.added()).await).await?);
        Ok(())
    }

    /// Rewrites a few of the files that are older than the table's retention, so that they can expire by periods too.
    /// Returns whether there were any.
    async fn divide_some_files(&mut self, writer: &TableWriter) -> Result<bool> {
        let undivided = self.files.extract_if(.., |file| writer.periods.is_undivided(file.newest));
        let undivided = Vec::from_iter(undivided.take(FILES_DIVIDED_AT_ONCE));
        for file in &undivided {
            let rows = writer.read(&file.blob).await?;
            self.files.extend(writer.write(rows).await?);
            writer.file_store.discard(&file.blob).await;
        }
        Ok(!undivided.is_empty())
    }

    async fn merge_small_files(&mut self, writer: &TableWriter) -> Result<()> {
        let mut small: BTreeMap<Option<i64>, Vec<BlobName>> = BTreeMap::new();
        for file in self.files.iter().filter(|file| file.bytes < SMALL_FILE_BYTES) {
            small.entry(writer.periods.of(file.newest)).or_default().push(file.blob.clone());
        }
        for group in small.values().flat_map(|blobs| blobs.chunks_exact(SMALL_FILES_MERGED)) {
            self.files.retain(|file| !group.contains(&file.blob));
            let mut steps = CompactionSteps::new(&writer.table, writer.step_bytes, group.to_vec(), Vec::new());
            while let Some(rows) = steps.next(&writer.file_store).await? {
                self.files.extend(writer.write(rows).await?);
            }
        }
        Ok(())
    }
}
