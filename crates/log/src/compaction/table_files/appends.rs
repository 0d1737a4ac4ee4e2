//! Appends the rows of new keys to a table with a key, so that only true updates are deferred and rewrite files.
//!
//! The first change that a key ever has may be applied before all earlier changes, since none of those is to that key.

use deltaflow_model::{Chunk, Result};

use super::TableFiles;
use crate::compaction::known_keys::KnownKeys;
use crate::compaction::steps::CompactionSteps;
use crate::compaction::table_writer::TableWriter;
use crate::tasks::offload;

/// Fewer changes than this for one snapshot cost little however they are applied, and are not worth a table's filters.
const MANY_CHANGES: usize = 10_000;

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

        // All the cores share this one step, so it may be as large as theirs together.
        let mut steps = CompactionSteps::new(table, writer.step_bytes / 2 * writer.concurrency, Vec::new(), changes);
        let mut others = Vec::new();
        while let Some(changes) = steps.next(&writer.file_store).await? {
            let sorted;
            (sorted, keys) = offload(move || (keys.sort(&changes), keys)).await;
            self.append(sorted.new, writer).await?;
            others.push(sorted.others);
        }
        *known = Some(keys);
        Ok(others)
    }

    /// How many rows and changes the files hold.
    fn stored_rows(&self) -> usize {
        let rows = self.parts().flat_map(|part| &part.files).map(|file| file.rows);
        rows.chain(self.parts().flat_map(|part| &part.deferred).map(|file| file.rows)).sum()
    }

    /// Writes `rows` whose keys no file has.
    async fn append(&mut self, rows: Chunk, writer: &TableWriter) -> Result<()> {
        let pieces = if self.ranges.is_empty() { vec![rows] } else { self.bounds().split(&writer.table, rows).await };
        let write = async |(leaf, rows): (&mut Self, Chunk)| {
            leaf.files.extend(writer.write(rows).await?);
            Ok(())
        };
        let jobs = self.leaves().zip(pieces).filter(|(_, rows)| !rows.is_empty()).map(write).collect();
        writer.together(jobs).await.map(drop)
    }
}
