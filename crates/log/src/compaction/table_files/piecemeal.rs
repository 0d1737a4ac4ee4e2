//! Rewrites a table one file at a time, on a disk that has no room for two versions of it.
//!
//! A file that has been replaced is deleted only when no kept snapshot needs it. So each snapshot does as many pieces as fit, and
//! later ones go on in the room that this has freed.
//!
//! Invariant: the files hold the same table after every piece, and a piece that fails changes nothing. See
//! `journal/room-to-finish.md`.

use std::sync::Arc;

use deltaflow_catalog::Purge;
use deltaflow_model::{Chunk, Code, Op, Result};
use serde::{Deserialize, Serialize};

use super::TableFiles;
use crate::BlobName;
use crate::compaction::base::as_writes;
use crate::compaction::deferred::{self, ChangeFile, ChangeSummary};
use crate::compaction::net::{KeySpan, NetChanges};
use crate::compaction::pace::{RewriteDebt, RewriteDecision, RewritePace};
use crate::compaction::table_writer::TableWriter;
use crate::compaction::versioned::VersionedChanges;
use crate::tasks::offload;

/// How many files one snapshot tries in vain to purge, before it leaves the others to the next.
const MAX_MISFITS: usize = 8;

/// A purge whose rows are still in some files. Whoever reads those must leave the rows out.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct UnfinishedPurge {
    purge: Arc<Purge>,
    blobs: Vec<BlobName>,
}

impl TableFiles {
    /// Notes that `purge` applies to all the present files. It rewrites none, unless the purge must come after deferred changes.
    pub(in crate::compaction) async fn begin_purge(&mut self, purge: &Arc<Purge>, writer: &TableWriter) -> Result<()> {
        if purge.needs_its_turn() && self.parts().any(|part| !part.deferred.is_empty()) {
            // An unfinished purge has all changes applied, and this one has no files to rewrite.
            self.purges.push(UnfinishedPurge { purge: purge.clone(), blobs: Vec::new() });
            self.rewrite_piecemeal(writer).await?;
        }
        self.purges.push(UnfinishedPurge { purge: purge.clone(), blobs: self.blobs().cloned().collect() });
        Ok(())
    }

    /// Whether some files still hold purged rows. Until they do not, files are rewritten only piecemeal.
    pub(in crate::compaction) fn is_purging(&self) -> bool {
        !self.purges.is_empty()
    }

    /// The purges whose rows `blob` may still hold.
    pub(in crate::compaction) fn purges_of(&self, blob: &BlobName) -> Vec<Arc<Purge>> {
        self.purges.iter().filter(|it| it.blobs.contains(blob)).map(|it| it.purge.clone()).collect()
    }

    /// Finishes the purges, and applies the deferred changes that take much room. If it fails, the pieces so far stand.
    pub(in crate::compaction) async fn rewrite_piecemeal(&mut self, writer: &TableWriter) -> Result<()> {
        let mut misfits = Vec::new();
        while let Some(blob) = self.purges.iter().find_map(|it| it.blobs.last().cloned()) {
            match self.purge_blob(&blob, writer).await {
                Ok(()) => self.purges.iter_mut().for_each(|it| it.blobs.retain(|other| *other != blob)),
                Err(error) if error.code != Code::DiskFull || misfits.contains(&blob) => return Err(error),
                Err(error) if misfits.len() == MAX_MISFITS => return Err(error),
                // Another file may need less room, so this one goes to the back.
                Err(_) => {
                    let purges = self.purges.iter_mut().filter(|it| it.blobs.last() == Some(&blob));
                    purges.for_each(|it| it.blobs.rotate_right(1));
                    misfits.push(blob);
                }
            }
        }
        // A purged upsert has become a delete, which holds its values until it is applied.
        let applies_all = self.is_purging();
        let mut pace = match applies_all {
            true => RewritePace::unlimited(),
            false => RewritePace::new(0, RewriteDebt::default(), writer),
        };
        loop {
            self.apply_piecemeal(applies_all, writer).await?;
            let should_pass_down =
                applies_all || ChangeSummary::of_files(&self.deferred, writer).should_pass_down(writer);
            let has_changes_to_pass = should_pass_down && !self.deferred.is_empty();
            if self.ranges.is_empty() || pace.is_used_up() || self.files.is_empty() && !has_changes_to_pass {
                break;
            }
            while let Some(next) = self.files.first().filter(|_| !pace.is_used_up()).cloned() {
                pace.spend(next.bytes);
                self.divide_files(|file| file.blob == next.blob, writer).await?;
            }
            while let Some(oldest) = self.deferred.first().filter(|_| should_pass_down && !pace.is_used_up()) {
                pace.spend(oldest.bytes);
                self.pass_down_oldest(writer).await?;
            }
        }
        if applies_all {
            self.renew_bounds();
            self.purges.clear();
        }
        Ok(())
    }

    /// Replaces `blob` by files that lack the purged rows, unless it has expired.
    async fn purge_blob(&mut self, blob: &BlobName, writer: &TableWriter) -> Result<()> {
        let purges = self.purges_of(blob);
        let part = self.part(self.range_with(blob));
        if let Some(at) = part.files.iter().position(|file| file.blob == *blob) {
            let rows = writer.read(blob).await?;
            let survivors = offload(move || purges.iter().fold(rows, |rows, purge| purge.remove_from(&rows))).await;
            part.keep_only(at, survivors, writer).await?;
        } else if let Some(at) = part.deferred.iter().position(|file| file.blob == *blob) {
            let mut files = Vec::new();
            for piece in writer.table.fit_in_pieces(writer.read(blob).await?, writer.step_bytes) {
                let table = writer.table.clone();
                let purges = purges.clone();
                for (_, op, rows) in offload(move || Purge::leave_out(purges.iter(), as_writes(&table, &piece))).await {
                    let changes = if op == Op::Delete { rows.negate() } else { rows };
                    files.extend(change_files(changes, part.deferred[at].generation, writer).await?);
                }
            }
            part.deferred.splice(at..=at, files);
            writer.file_store.discard(blob).await;
        }
        Ok(())
    }

    /// Divides the oldest of the table's own files of changes among its ranges.
    async fn pass_down_oldest(&mut self, writer: &TableWriter) -> Result<()> {
        let oldest = &self.deferred[0];
        let mut passed = Vec::new();
        for piece in self.bounds().split(&writer.table, writer.read(&oldest.blob).await?).await {
            passed.push(change_files(piece, oldest.generation, writer).await?);
        }
        self.ranges.iter_mut().zip(passed).for_each(|(range, files)| range.content.deferred.extend(files));
        writer.file_store.discard(&self.deferred.remove(0).blob).await;
        Ok(())
    }

    /// Applies deferred changes, until it comes to files that have too many, and begins to divide those.
    async fn apply_piecemeal(&mut self, applies_all: bool, writer: &TableWriter) -> Result<()> {
        let leaves = Vec::from_iter((0..self.ranges.len()).map(Some).chain(self.ranges.is_empty().then_some(None)));
        for at in leaves {
            let changes = ChangeSummary::of_files(&self.part(at).deferred, writer);
            let hit_bytes = self.part(at).hit_bytes(changes);
            let must_wait = at.is_some() && self.files.iter().any(|file| file.keys.overlaps(changes.hits));
            // Room is short, so it is worth four times the usual rewriting.
            if must_wait || self.part(at).deferred.is_empty() || !applies_all && hit_bytes > 4 * changes.paid_bytes() {
                continue;
            }
            if let RewriteDecision::Divide(count) = RewritePace::unlimited().decide(changes, hit_bytes, writer)
                && !changes.fits_step(writer)
                && self.divide(at, count, writer).await?
            {
                return Ok(());
            }
            let leaf = self.part(at);
            match writer.table.key.is_empty() {
                true => leaf.cancel_deleted_rows(writer).await?,
                false if writer.table.versioning.is_some() => leaf.drop_older_versions(writer).await?,
                false => leaf.drop_replaced_rows(writer).await?,
            }
        }
        Ok(())
    }

    /// Applies the changes of a table with a key. A row whose key is changed later can go at any time, since the change stays.
    /// Once a file of changes hits no earlier row, what is left of its upserts becomes a file of rows.
    async fn drop_replaced_rows(&mut self, writer: &TableWriter) -> Result<()> {
        let hits = ChangeSummary::of_files(&self.deferred, writer).hits;
        // The oldest go first, or new changes could have each snapshot spend its room on the same few files.
        for file in self.files.clone().into_iter().filter(|file| file.keys.overlaps(hits)).collect::<Vec<_>>() {
            let at = self.files.iter().position(|it| it.blob == file.blob).expect("each file is replaced once");
            let rows = writer.read(&file.blob).await?;
            self.keep_only(at, not_hit_by(&self.deferred, rows, writer).await?, writer).await?;
        }
        while let Some((oldest, later)) = self.deferred.split_first() {
            let added = net_of(writer.read(&oldest.blob).await?, writer).await.added;
            self.files.extend(writer.write(not_hit_by(later, added, writer).await?).await?);
            writer.file_store.discard(&self.deferred.remove(0).blob).await;
        }
        Ok(())
    }

    /// Applies the changes of a table with a version column, oldest first. The outcome for the keys of one file of rows takes
    /// that file's place, and may meet the changes again: to apply a series of them twice is to apply it once.
    async fn drop_older_versions(&mut self, writer: &TableWriter) -> Result<()> {
        while let Some(oldest) = self.deferred.first().cloned() {
            let changes = writer.table.fit(writer.read(&oldest.blob).await?);
            let hits = KeySpan::hit_by(&writer.table, &changes);
            let table = writer.table.clone();
            let net = Arc::new(offload(move || VersionedChanges::of(&table, changes)).await);
            for at in (0..self.files.len()).rev().filter(|&at| self.files[at].keys.overlaps(hits)).collect::<Vec<_>>() {
                let rows = writer.table.fit(writer.read(&self.files[at].blob).await?);
                let net = net.clone();
                if let Some(rows) = offload(move || net.apply_to(&rows)).await {
                    self.files.extend(writer.write(rows).await?);
                    writer.file_store.discard(&self.files.remove(at).blob).await;
                }
            }
            self.files.extend(writer.write(offload(move || net.of_new_keys()).await).await?);
            writer.file_store.discard(&self.deferred.remove(0).blob).await;
        }
        Ok(())
    }

    /// Applies the changes of a table with no key. A delete removes one copy, so it must go together with that copy.
    async fn cancel_deleted_rows(&mut self, writer: &TableWriter) -> Result<()> {
        while let Some(oldest) = self.deferred.first().cloned() {
            let changes = writer.read(&oldest.blob).await?;
            let mut pieces = writer.table.fit_in_pieces(changes.clone(), writer.step_bytes);
            let first = pieces.next().expect("no file is empty");
            let rest = change_files(changes.slice(first.len()..changes.len()), oldest.generation, writer).await?;
            let net = Arc::new(net_of(first, writer).await);
            let later = [rest, self.deferred[1..].to_vec()].concat();
            for at in (0..self.files.len()).rev() {
                let rows = writer.read(&self.files[at].blob).await?;
                let (survivors, left) = {
                    let net = net.clone();
                    let pieces = writer.table.fit_in_pieces(rows.clone(), writer.step_bytes);
                    offload(move || {
                        let kept = Vec::from_iter(pieces.map(|piece| net.remove_from(&piece).project(0..rows.width())));
                        (Chunk::concat(&kept), Chunk::concat(&[net.unused_deletes().negate(), net.added.clone()]))
                    })
                    .await
                };
                if survivors.len() < self.files[at].rows {
                    let left = change_files(left, oldest.generation, writer).await?;
                    self.keep_only(at, survivors, writer).await?;
                    self.set_deferred([left, later.clone()].concat(), writer).await;
                }
            }
            self.files.extend(writer.write(net.added.clone()).await?);
            self.set_deferred(later, writer).await;
        }
        Ok(())
    }

    async fn set_deferred(&mut self, deferred: Vec<ChangeFile>, writer: &TableWriter) {
        for former in std::mem::replace(&mut self.deferred, deferred) {
            if self.deferred.iter().all(|file| file.blob != former.blob) {
                writer.file_store.discard(&former.blob).await;
            }
        }
    }

    /// Replaces the file of rows `at` this index by files of its `survivors`. The files before it keep their places.
    async fn keep_only(&mut self, at: usize, survivors: Chunk, writer: &TableWriter) -> Result<()> {
        if survivors.len() < self.files[at].rows {
            self.files.extend(writer.write(survivors).await?);
            writer.file_store.discard(&self.files.remove(at).blob).await;
        }
        Ok(())
    }
}

/// Those of the `rows` whose keys none of the `later` changes has.
async fn not_hit_by(later: &[ChangeFile], mut rows: Chunk, writer: &TableWriter) -> Result<Chunk> {
    for file in later {
        if !rows.is_empty() {
            let net = net_of(writer.read(&file.blob).await?, writer).await;
            rows = offload(move || net.remove_from(&rows)).await;
        }
    }
    Ok(rows)
}

async fn net_of(changes: Chunk, writer: &TableWriter) -> NetChanges {
    let table = writer.table.clone();
    offload(move || NetChanges::of(&table, &changes)).await
}

/// Writes `changes` that date from this `generation`.
pub(super) async fn change_files(changes: Chunk, generation: u64, writer: &TableWriter) -> Result<Vec<ChangeFile>> {
    let mut files = Vec::new();
    let (summary, changes) = ChangeSummary::of(changes, generation, writer).await;
    deferred::push(&mut files, changes, summary, writer).await?;
    Ok(files)
}
