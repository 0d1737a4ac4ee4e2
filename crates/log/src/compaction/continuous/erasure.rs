//! Rewrites the earlier bases and shipments of a continuous backup without the rows that have been purged.
//!
//! Invariant: every moment gives the same rows before, during and after an erasure, since a recovery applies the purges that have
//! not been marked as erased. So an erasure may stop anywhere, and the next keeper goes on with the pieces that are left.

use std::sync::Arc;

use deltaflow_model::{Code, CommitTime, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::imported::numbered_files;
use super::keeper::BackupKeeper;
use super::place::{BaseName, ContinuousBackup, ShipmentName, TICKS_PER_FOLDER, first_folder_with};
use super::purges::PurgeSet;
use crate::Log;
use crate::compaction::file_store::FileStore;
use crate::compaction::periods::Periods;
use crate::compaction::table_files::ErasedFiles;
use crate::compaction::table_writer::TableWriter;
use crate::tasks::offload;

const SHIPMENTS_AT_ONCE: usize = 16;
/// The epoch in the names of rewritten files. No lease has it, so no log writes a file of such a name.
const ERASURE_EPOCH: u64 = u32::MAX as u64;
const STEP_BYTES: usize = 16 << 20;

impl BackupKeeper {
    /// Erases the purges whose ticks have been shipped, and that a base has followed. Returns the backup as it then is.
    pub(super) async fn erase(&self, mut backup: ContinuousBackup) -> Result<ContinuousBackup> {
        let Some((first, last)) = backup.bases.first().cloned().zip(backup.bases.last().cloned()) else {
            return Ok(backup);
        };
        let progress = self.context.progress();
        let is_ready = |&time: &CommitTime| time <= last.time && progress.as_ref().is_some_and(|it| it.covers(time));
        let Some(through) = backup.purge_records.iter().map(|&(time, _)| time).rfind(is_ready) else {
            return Ok(backup);
        };
        let purges = Arc::new(backup.unerased_purges(through, true).await?);
        let Some((through, tables)) = purges.reach() else { return Ok(backup) };

        let mut erased = ErasedFiles::default();
        let mut applying = 0;
        for base in backup.bases.clone().iter().filter(|base| base.time.max(base.erased_through) < through) {
            let count = purges.count_from(base.time.next());
            if std::mem::replace(&mut applying, count) != count {
                erased = ErasedFiles::default();
            }
            unless_lost(self.erase_base(&backup, base, &purges, through, &mut erased).await)?;
        }
        for folder in first_folder_with(first.next)..=last.next / TICKS_PER_FOLDER {
            let (mut shipments, stale) = backup.shipments_in(folder).await?;
            shipments.retain(|shipment| shipment.awaits_erasure(through, tables));
            let erasures = stream::iter(shipments).map(|it| erase_shipment(&backup, it, purges.clone(), through));
            erasures.buffer_unordered(SHIPMENTS_AT_ONCE).try_collect::<()>().await?;
            backup.store.delete(&stale).await?;
            // In a large backup this takes hours.
            backup = self.add_base_if_due(backup).await?;
        }
        backup.mark_erased(through, tables).await?;
        tracing::info!("the continuous backup has been rewritten without the rows that were purged up to {through}");
        backup.listed_again().await
    }

    /// Writes a base anew. The mark of the erasure makes the old one stale.
    async fn erase_base(
        &self,
        backup: &ContinuousBackup,
        base: &BaseName,
        purges: &PurgeSet,
        through: CommitTime,
        erased: &mut ErasedFiles,
    ) -> Result<()> {
        let mut manifest = backup.read_base(base).await?;
        let position = manifest.position.clone();
        let place = Log { blobs: backup.store.clone(), ticks: self.context.log.ticks.clone() };
        let file_store = FileStore::new(place, &manifest, ERASURE_EPOCH);
        for table in position.catalog.stored_tables() {
            let purges = purges.of(table, position.catalog.table_origin(table.id), position.time.next());
            if let Some(files) = manifest.tables.get_mut(&table.id).filter(|_| !purges.is_empty()) {
                let writer = TableWriter {
                    table: table.clone(),
                    periods: Periods::new(table, &position),
                    file_store: file_store.clone(),
                    concurrency: 1,
                    step_bytes: STEP_BYTES,
                    burst_bytes: 0,
                    may_rewrite: false,
                    shards: 1,
                };
                files.erase(&purges, &writer, erased).await?;
            }
        }
        backup.put_base(&manifest, through).await
    }
}

async fn erase_shipment(
    backup: &ContinuousBackup,
    name: ShipmentName,
    purges: Arc<PurgeSet>,
    through: CommitTime,
) -> Result<()> {
    let rewrite = async {
        let mut shipment = backup.read_shipment(&name).await?;
        for tick in shipment.importing_ticks() {
            let imported = backup.imported_by(&tick).await?;
            for (number, import, _) in numbered_files(&tick) {
                let (table, origin) = shipment.table(import.table);
                let purges = purges.of(&table, origin, tick.time);
                imported.erase(number, table, purges, through).await?;
            }
        }
        let bytes = offload(move || shipment.erase(&purges, through).map(|()| shipment.encode())).await?;
        backup.store.put(&name.span.name(through, &bytes), bytes).await
    };
    unless_lost(rewrite.await)?;
    backup.store.delete(&[name.blob]).await
}

/// A piece that is damaged or has lost a file cannot be rewritten. Nor could it be recovered, so it just goes.
fn unless_lost(outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(error) if matches!(error.code, Code::Damaged | Code::HistoryGone) => {
            tracing::error!("a part of the continuous backup is lost: {error}");
            Ok(())
        }
        outcome => outcome,
    }
}
