//! Applies changes to the files of one table.
//!
//! The rows of new keys are [appended](appends). Any other upsert or delete means rewriting the file that it hits.
//! Where that would cost far more than the changes
//! themselves, the changes are [deferred] until there are enough of them, and meanwhile the Parquet files
//! show the table as it was a little earlier.
//!
//! Changes are applied in memory, so in a large table enough of them would not fit. Such a table is divided into
//! [key ranges](ranges), each of which defers and applies its own changes as a small table does.

mod appends;
mod erasure;
mod piecemeal;
mod ranges;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Formatter};
use std::sync::Arc;

use deltaflow_catalog::Purge;
use deltaflow_model::{Chunk, EventTime, Result};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

pub(super) use self::erasure::{ErasedFiles, erase_changes};
use self::piecemeal::UnfinishedPurge;
use super::deferred::{self, ChangeFile, ChangeSummary};
use super::net::{KeySpan, NetChanges, Prefix};
use super::pace::{RewriteDebt, RewriteDecision, RewritePace};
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
    /// The rows. In a table that has `ranges`, these are the files that have yet to be divided among them.
    files: Vec<RowFile>,
    /// Changes that have yet to be applied to the files' rows or passed to the ranges, in order.
    deferred: Vec<ChangeFile>,
    /// The key ranges in rising order, if the table is divided. They have no ranges of their own.
    ranges: Vec<KeyRangeFiles>,
    /// The purges that the disk has had no room to finish, oldest first. A range has none of its own.
    purges: Vec<UnfinishedPurge>,
    #[serde(skip)]
    debt: RewriteDebt,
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

    /// Drops the expired files, applies or defers `changes`, and merges small files. Returns the size of the files that were
    /// rewritten for the sake of changes.
    pub(super) async fn absorb(&mut self, changes: Vec<Chunk>, writer: &TableWriter) -> Result<usize> {
        let is_live = |file: &RowFile| writer.periods.of(file.newest).is_some();
        self.files.retain(is_live);
        self.ranges.iter_mut().for_each(|range| range.content.files.retain(is_live));
        let table_bytes = self.parts().flat_map(|part| &part.files).map(|file| file.bytes).sum();
        let mut pace = RewritePace::new(table_bytes, self.debt, writer);

        // The changes may have to be applied together with deferred ones, so each of the two gets half a step.
        let mut steps = CompactionSteps::new(&writer.table, writer.step_bytes / 2, Vec::new(), changes);
        let first = steps.next(&writer.file_store).await?;
        self.take_in(first.unwrap_or_else(|| Chunk::empty(&writer.table.layouts())), &mut pace, writer).await?;
        while let Some(changes) = steps.next(&writer.file_store).await? {
            self.take_in(changes, &mut pace, writer).await?;
        }
        self.debt = pace.debt(writer);
        self.drop_empty_ranges(writer);
        if writer.may_rewrite {
            let mut has_divided = false;
            for leaf in self.leaves() {
                has_divided = has_divided || leaf.divide_some_files(writer).await?;
            }
            // An import may bring thousands of small files, and all ranges would merge theirs at the same time.
            let mut allowed_bytes = writer.burst_bytes + pace.spent_bytes();
            let take = |leaf: &mut Self| leaf.take_small_files(&mut allowed_bytes, writer);
            let groups = Vec::from_iter(self.leaves().map(take));
            let merges = self.leaves().zip(groups).map(|(leaf, groups)| leaf.merge(groups, writer)).collect();
            writer.together(merges).await?;
        }
        Ok(pace.spent_bytes())
    }

    /// Reads every file, and rewrites those that hold a purged row.
    pub(super) async fn purge(mut self, purge: &Arc<Purge>, writer: &TableWriter) -> Result<Self> {
        // The changes that were deferred decide which rows the table holds, and may hold purged rows themselves.
        self.take_in(Chunk::empty(&writer.table.layouts()), &mut RewritePace::unlimited(), writer).await?;
        if !self.ranges.is_empty() {
            let deferred = std::mem::take(&mut self.deferred);
            self.pass_down(deferred, Vec::new(), &mut RewritePace::halted(), writer).await?;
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

    /// The index of the range that has this `blob`, unless it is the table's own.
    fn range_with(&self, blob: &BlobName) -> Option<usize> {
        self.ranges.iter().position(|range| range.content.blobs().any(|it| it == blob))
    }

    /// The ranges, or the table itself if it is not divided.
    fn leaves(&mut self) -> std::vec::IntoIter<&mut Self> {
        let is_whole = self.ranges.is_empty();
        if is_whole { vec![self] } else { self.ranges.iter_mut().map(|range| &mut range.content).collect() }.into_iter()
    }

    /// Takes in up to half a step of the table's latest `changes`.
    async fn take_in(&mut self, changes: Chunk, pace: &mut RewritePace, writer: &TableWriter) -> Result<()> {
        let (latest, changes) = ChangeSummary::of(changes, writer.file_store.generation(), writer).await;
        pace.note_changes(latest);
        let all = latest.after(&self.deferred);
        if self.ranges.is_empty() {
            if let Some(count) = self.apply_or_defer(changes, latest, &[], pace, writer).await? {
                self.divide_or_apply(None, count, writer).await?;
            }
        } else if writer.may_rewrite && all.should_pass_down(writer) && all.fits_step(writer) {
            let deferred = std::mem::take(&mut self.deferred);
            self.pass_down(deferred, vec![changes], pace, writer).await?;
        } else {
            deferred::push(&mut self.deferred, changes, latest, writer).await?;
        }
        if writer.may_rewrite && !self.ranges.is_empty() {
            self.tend_ranges(pace, writer).await?;
        }
        Ok(())
    }

    /// Takes in `changes` to files that are not divided. `latest` is their summary. They wait if they may hit any of the table's
    /// `undivided` files. Returns into how many ranges the files should be divided, if they should.
    async fn apply_or_defer(
        &mut self,
        changes: Chunk,
        latest: ChangeSummary,
        undivided: &[RowFile],
        pace: &mut RewritePace,
        writer: &TableWriter,
    ) -> Result<Option<usize>> {
        let all = latest.after(&self.deferred);
        let mut decision = self.decide(all, undivided, pace, writer);
        // Changes that are applied at once need no file.
        if matches!(decision, RewriteDecision::Apply) && (all.fits_step(writer) || self.deferred.is_empty()) {
            pace.spend(self.hit_bytes(all));
            return self.apply(vec![changes], writer).await.map(|()| None);
        }
        deferred::push(&mut self.deferred, changes, latest, writer).await?;
        while matches!(decision, RewriteDecision::Apply) && !self.deferred.is_empty() {
            pace.spend(self.apply_oldest(writer).await?);
            decision = self.decide(ChangeSummary::of_files(&self.deferred, writer), undivided, pace, writer);
        }
        Ok(if let RewriteDecision::Divide(count) = decision { Some(count) } else { None })
    }

    /// Decides about `all` the changes to these files, which include the deferred ones.
    fn decide(
        &self,
        all: ChangeSummary,
        undivided: &[RowFile],
        pace: &RewritePace,
        writer: &TableWriter,
    ) -> RewriteDecision {
        let hit_bytes = self.hit_bytes(all);
        match writer.may_rewrite {
            _ if undivided.iter().any(|file| file.keys.overlaps(all.hits)) => RewriteDecision::Defer,
            true => pace.decide(all, hit_bytes, writer),
            false if hit_bytes == 0 && self.deferred.is_empty() => RewriteDecision::Apply,
            false => RewriteDecision::Defer,
        }
    }

    /// The size of the files that these `changes` may hit.
    fn hit_bytes(&self, changes: ChangeSummary) -> usize {
        self.files.iter().filter(|file| file.keys.overlaps(changes.hits)).map(|file| file.bytes).sum()
    }

    /// Applies the deferred changes and then the `latest`.
    async fn apply(&mut self, latest: Vec<Chunk>, writer: &TableWriter) -> Result<()> {
        let deferred = std::mem::take(&mut self.deferred);
        self.apply_steps(steps_of(deferred, latest, writer.step_bytes, writer), writer).await
    }

    /// Applies one step of the oldest deferred changes. Returns the size of those and of the files that they may have hit.
    async fn apply_oldest(&mut self, writer: &TableWriter) -> Result<usize> {
        let oldest = deferred::take_oldest(&mut self.deferred, writer);
        let changes = ChangeSummary::of_files(&oldest, writer);
        let bytes = changes.bytes + self.hit_bytes(changes);
        self.apply_steps(steps_of(oldest, Vec::new(), writer.step_bytes, writer), writer).await?;
        Ok(bytes)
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

    /// Takes out the groups of small files that are to be merged, until they have used up the `allowed_bytes`.
    fn take_small_files(&mut self, allowed_bytes: &mut usize, writer: &TableWriter) -> Vec<Vec<BlobName>> {
        let mut small: BTreeMap<Option<i64>, Vec<&RowFile>> = BTreeMap::new();
        for file in self.files.iter().filter(|file| file.bytes < SMALL_FILE_BYTES) {
            small.entry(writer.periods.of(file.newest)).or_default().push(file);
        }
        let mut groups = Vec::new();
        for group in small.values().flat_map(|files| files.chunks_exact(SMALL_FILES_MERGED)) {
            if *allowed_bytes > 0 {
                *allowed_bytes = allowed_bytes.saturating_sub(group.iter().map(|file| file.bytes).sum());
                groups.push(Vec::from_iter(group.iter().map(|file| file.blob.clone())));
            }
        }
        let taken = BTreeSet::from_iter(groups.iter().flatten());
        self.files.retain(|file| !taken.contains(&file.blob));
        groups
    }

    async fn merge(&mut self, groups: Vec<Vec<BlobName>>, writer: &TableWriter) -> Result<()> {
        for group in groups {
            let mut steps = CompactionSteps::new(&writer.table, writer.step_bytes, group, Vec::new());
            while let Some(rows) = steps.next(&writer.file_store).await? {
                self.files.extend(writer.write(rows).await?);
            }
        }
        Ok(())
    }
}

impl Display for TableFiles {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        let files = || self.parts().flat_map(|part| &part.files);
        let rows: usize = files().map(|file| file.rows).sum();
        let changes: usize = self.parts().flat_map(|part| &part.deferred).map(|file| file.rows).sum();
        write!(formatter, "{rows} rows in {} files, and {changes} deferred changes", files().count())?;
        match self.ranges.len() {
            0 => Ok(()),
            ranges => write!(formatter, ", in {ranges} key ranges with {} files left to divide", self.files.len()),
        }
    }
}

/// The `deferred` changes and then the `latest`, as steps of this size.
fn steps_of(deferred: Vec<ChangeFile>, latest: Vec<Chunk>, step_bytes: usize, writer: &TableWriter) -> CompactionSteps {
    CompactionSteps::new(&writer.table, step_bytes, deferred.into_iter().map(|file| file.blob).collect(), latest)
}
