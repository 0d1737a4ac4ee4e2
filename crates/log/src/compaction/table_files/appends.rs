//! Appends the rows of new keys to a table with a key, so that only true updates are deferred and rewrite files.
//!
//! The first change that a key ever has may be applied before all earlier changes, since none of those is to that key.

use std::collections::BTreeSet;

use deltaflow_model::{Chunk, Result};
use futures::future::join_all;

use super::TableFiles;
use super::piecemeal::change_files;
use crate::BlobName;
use crate::compaction::known_keys::KnownKeys;
use crate::compaction::steps::CompactionSteps;
use crate::compaction::table_writer::TableWriter;
use crate::tasks::offload;

/// Fewer changes than this for one snapshot cost little however they are applied, and are not worth a table's filters.
const MANY_CHANGES: usize = 10_000;
/// This is about 250,000 narrow rows.
const MIN_PIECE_BYTES: usize = 20 << 20;
/// How many rows of the files may be read into the filters for each change that the table takes in meanwhile. The changes that
/// are deferred for want of the filters then come to a sixteenth of the table, which is too few to have it rewritten.
const ROWS_READ_PER_CHANGE: usize = 16;
/// To write a row takes about as long as to read this many.
const READS_PER_WRITE: usize = 3;

impl TableFiles {
    /// Appends those of the `changes` that are to new keys, and returns the others. The table's `known` keys are first read
    /// from its files, once it has had to defer changes, and are dropped if they no longer suit it.
    pub(in crate::compaction) async fn append_new_keys(
        &mut self,
        changes: Vec<Chunk>,
        known: &mut Option<KnownKeys>,
        room_bytes: usize,
        writer: &TableWriter,
    ) -> Result<Vec<Chunk>> {
        let table = &writer.table;
        let count: usize = changes.iter().map(Chunk::len).sum();
        let rows = self.stored_rows();
        let wants_filters = count >= MANY_CHANGES
            && !table.key.is_empty()
            && table.versioning.is_none()
            && self.parts().any(|part| !part.deferred.is_empty());
        let begin = || wants_filters.then(|| KnownKeys::new(table, rows, room_bytes)).flatten();
        let Some(mut keys) = known.take().filter(|keys| keys.suits(table, rows)).or_else(begin) else {
            return Ok(changes);
        };
        keys.limit_to(room_bytes);
        if !keys.is_ready() {
            keys = self.read_keys(keys, ROWS_READ_PER_CHANGE * count, writer).await?;
        }
        if !keys.is_ready() {
            *known = Some(keys);
            return Ok(changes);
        }

        // Each core gets an equal piece, unless that would make small files or cut a batch, or take more than a step.
        let bytes: usize = changes.iter().map(Chunk::value_bytes).sum();
        let least_bytes = changes.iter().map(Chunk::value_bytes).fold(MIN_PIECE_BYTES, usize::max);
        let piece_bytes = (bytes / writer.concurrency * 9 / 8).max(least_bytes).min(writer.step_bytes);
        let mut steps = CompactionSteps::new(table, piece_bytes, Vec::new(), changes);
        let mut others = Vec::new();
        loop {
            let mut pieces = Vec::new();
            while pieces.len() < writer.concurrency
                && let Some(piece) = steps.next(&writer.file_store).await?
            {
                pieces.push(piece);
            }
            if pieces.is_empty() {
                break;
            }
            let sorted;
            (keys, sorted) = keys.sort(pieces).await;
            others.extend(sorted.iter().map(|piece| piece.others.clone()));
            self.append(sorted.into_iter().map(|piece| piece.new).collect(), writer).await?;
        }
        *known = Some(keys);
        Ok(others)
    }

    /// Reads the `keys` of about `max_rows` further rows of the files. The files are read in their order, so a deferred change
    /// whose key has not been met is the first of that key. Where a file has mostly such changes, they are appended after all.
    async fn read_keys(&mut self, mut keys: KnownKeys, max_rows: usize, writer: &TableWriter) -> Result<KnownKeys> {
        if keys.has_read_nothing() {
            tracing::info!("compaction begins to read the keys of \"{}\", which has {self}", writer.table.name);
        }
        let mut rows_read = 0;
        loop {
            let unread = keys.unread(self.blobs());
            if unread.is_empty() {
                tracing::info!("compaction has read the keys of \"{}\", which has {self}", writer.table.name);
                return Ok(keys);
            }
            for blobs in unread.chunks(writer.concurrency) {
                if rows_read > max_rows {
                    return Ok(keys);
                }
                let read;
                (keys, read) = keys.read(blobs, writer).await?;
                let mut new = Vec::new();
                for (blob, sought) in blobs.iter().zip(read) {
                    rows_read += sought.rows.len();
                    let holder = self.range_with_changes(blob).filter(|_| writer.may_rewrite && sought.is_mostly_new());
                    let Some((range, at)) = holder else { continue };
                    let sorted = offload(move || sought.into_sorted()).await;
                    let deferred = &mut self.part(range).deferred;
                    let others = change_files(sorted.others, deferred[at].generation, writer).await?;
                    keys.note_read(others.iter().map(|file| &file.blob));
                    deferred.splice(at..=at, others);
                    writer.file_store.discard(blob).await;
                    rows_read += READS_PER_WRITE * sorted.new.len();
                    new.push(sorted.new);
                }
                // Files that were written at different times may have different columns.
                for pieces in new.chunk_by(|this, next| this.width() == next.width()) {
                    let former = BTreeSet::from_iter(self.row_files().cloned());
                    self.append(pieces.to_vec(), writer).await?;
                    keys.note_read(self.row_files().filter(|blob| !former.contains(blob)));
                }
            }
        }
    }

    /// If `blob` is a file of deferred changes, the index of its range, if any, and its place among the changes there.
    fn range_with_changes(&self, blob: &BlobName) -> Option<(Option<usize>, usize)> {
        let place = |part: &Self| part.deferred.iter().position(|file| file.blob == *blob);
        let (range, at) = self.parts().enumerate().find_map(|(range, part)| Some((range, place(part)?)))?;
        Some(((range < self.ranges.len()).then_some(range), at))
    }

    /// How many rows and changes the files hold.
    fn stored_rows(&self) -> usize {
        let rows = self.parts().flat_map(|part| &part.files).map(|file| file.rows);
        rows.chain(self.parts().flat_map(|part| &part.deferred).map(|file| file.rows)).sum()
    }

    /// Writes some `pieces` of rows whose keys no file has.
    async fn append(&mut self, pieces: Vec<Chunk>, writer: &TableWriter) -> Result<()> {
        if self.ranges.is_empty() {
            let writes = pieces.into_iter().map(|rows| writer.write(rows)).collect();
            self.files.extend(writer.together(writes).await?.into_iter().flatten());
            return Ok(());
        }
        let bounds = self.bounds();
        let mut by_range = vec![Vec::new(); self.ranges.len()];
        for split in join_all(Vec::from_iter(pieces.into_iter().map(|rows| bounds.split(&writer.table, rows)))).await {
            by_range.iter_mut().zip(split).for_each(|(pieces, rows)| pieces.push(rows));
        }
        let write = async |(leaf, pieces): (&mut Self, Vec<Chunk>)| {
            leaf.files.extend(writer.write(offload(move || Chunk::concat(&pieces)).await).await?);
            Ok(())
        };
        writer.together(self.leaves().zip(by_range).map(write).collect()).await.map(drop)
    }
}
