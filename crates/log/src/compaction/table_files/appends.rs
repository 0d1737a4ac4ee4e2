//! Appends the rows of new keys to a table with a key, so that only true updates are deferred and rewrite files.
//!
//! The first change that a key ever has may be applied before all earlier changes, since none of those is to that key.

use deltaflow_model::{Chunk, Result};
use futures::future::join_all;

use super::TableFiles;
use crate::compaction::known_keys::KnownKeys;
use crate::compaction::steps::CompactionSteps;
use crate::compaction::table_writer::TableWriter;
use crate::tasks::offload;

/// Fewer changes than this for one snapshot cost little however they are applied, and are not worth a table's filters.
const MANY_CHANGES: usize = 10_000;
/// This is about 250,000 narrow rows.
const MIN_PIECE_BYTES: usize = 20 << 20;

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
            keys = keys.read_some(self.blobs().cloned().collect(), count, writer).await?;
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
