//! Takes purged rows out of the files of a snapshot from before the purge, one file at a time.
//!
//! Consecutive snapshots share most of their files, so each is rewritten only once, and they share the outcome.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::Purge;
use deltaflow_model::{Chunk, Op, Result, Table};

use super::TableFiles;
use super::piecemeal::change_files;
use crate::BlobName;
use crate::compaction::base::as_writes;
use crate::compaction::deferred::ChangeFile;
use crate::compaction::table_writer::{RowFile, TableWriter};
use crate::tasks::offload;

/// What has become of each file that has been looked at.
#[derive(Default)]
pub(in crate::compaction) struct ErasedFiles {
    rows: BTreeMap<BlobName, Vec<RowFile>>,
    changes: BTreeMap<BlobName, Vec<ChangeFile>>,
}

impl TableFiles {
    /// Replaces each file that has rows of the `purges`. See [`Purge::erase_from`].
    pub(in crate::compaction) async fn erase(
        &mut self,
        purges: &[Arc<Purge>],
        writer: &TableWriter,
        erased: &mut ErasedFiles,
    ) -> Result<()> {
        for range in &mut self.ranges {
            range.content.erase_own(purges, writer, erased).await?;
        }
        self.erase_own(purges, writer, erased).await?;
        if self.parts().all(|part| part.deferred.is_empty()) {
            self.renew_bounds();
        }
        Ok(())
    }

    async fn erase_own(&mut self, purges: &[Arc<Purge>], writer: &TableWriter, erased: &mut ErasedFiles) -> Result<()> {
        for file in std::mem::take(&mut self.files) {
            let blob = file.blob.clone();
            if !erased.rows.contains_key(&blob) {
                let files = match read_erased(&blob, purges, writer).await? {
                    Some(changes) => writer.write(changes.filter(|row| changes.diffs()[row] > 0)).await?,
                    None => vec![file],
                };
                erased.rows.insert(blob.clone(), files);
            }
            self.files.extend(erased.rows[&blob].iter().cloned());
        }
        for file in std::mem::take(&mut self.deferred) {
            let blob = file.blob.clone();
            if !erased.changes.contains_key(&blob) {
                let files = match read_erased(&blob, purges, writer).await? {
                    Some(changes) => change_files(changes, file.generation, writer).await?,
                    None => vec![file],
                };
                erased.changes.insert(blob.clone(), files);
            }
            self.deferred.extend(erased.changes[&blob].iter().cloned());
        }
        Ok(())
    }
}

/// The changes in a `blob` without the rows of the `purges`, or `None` if it has no such row.
async fn read_erased(blob: &BlobName, purges: &[Arc<Purge>], writer: &TableWriter) -> Result<Option<Chunk>> {
    let changes = writer.read(blob).await?;
    let table = writer.table.clone();
    let purges = purges.to_vec();
    Ok(offload(move || erase_changes(&table, &purges, changes)).await)
}

/// The `changes` to a `table` without the rows of the `purges`, or `None` if they have no such row.
pub(in crate::compaction) fn erase_changes(table: &Table, purges: &[Arc<Purge>], changes: Chunk) -> Option<Chunk> {
    purges.iter().find(|purge| !purge.find_in(&changes).is_empty())?;
    let writes = as_writes(table, &table.fit(changes));
    let erased = writes.into_iter().flat_map(|(_, op, rows)| Purge::erase_from(purges, op, rows));
    let changes = erased.map(|(op, rows)| if op == Op::Delete { rows.negate() } else { rows });
    Some(Chunk::concat(&Vec::from_iter([Chunk::empty(&table.layouts())].into_iter().chain(changes))))
}
