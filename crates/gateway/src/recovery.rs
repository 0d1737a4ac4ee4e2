//! `RESTORE TABLE`, which brings back one table from the continuous backup, and the waiting for that backup.
//!
//! Invariant: the new table gets its name only once it has all its rows.

use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, Item, NameEdit};
use deltaflow_log::{BackupSettings, Batch, ContinuousBackup, Origin, Position, TableOfMoment, parse_moment};
use deltaflow_model::{Code, CommitTime, Error, Field, Result, Table, TableId};
use futures::TryStreamExt;
use tokio::time::{sleep, timeout};

use crate::Gateway;
use crate::operations::wall_clock_ms;
use crate::session::SqlNotice;

/// How long a statement waits for the continuous backup. A purge may be what ends an outage, so it does not wait for ever.
const BACKUP_TIMEOUT: Duration = Duration::from_secs(5);
const BATCH_WEIGHT: usize = 50_000;
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A table that is being filled. Unless it has been given its name, it is dropped when this is.
struct UnfinishedTable {
    gateway: Gateway,
    id: TableId,
    name: String,
}

impl Gateway {
    /// Tells the gateway, before it serves, where the continuous backup is.
    pub fn with_backup(self, settings: Option<BackupSettings>) -> Self {
        settings.into_iter().for_each(|settings| drop(self.backup.set(settings)));
        self
    }

    /// Waits for the continuous backup, if there is one, to have all that is stamped up to `time`. Returns whether it has.
    async fn await_backup(&self, time: CommitTime) -> bool {
        let mut positions = self.writer.positions();
        let is_covered = |head: &Position| head.backup.as_ref().is_none_or(|backup| backup.covers(time));
        timeout(BACKUP_TIMEOUT, positions.wait_for(is_covered)).await.is_ok()
    }

    /// Waits for the continuous backup to have a purge or a revocation that has just been committed, and warns if it has not.
    pub(crate) async fn backup_notice(&self) -> Option<SqlNotice> {
        (!self.await_backup(self.writer.latest().time).await).then(|| SqlNotice {
            message: "the continuous backup is behind, so a restore from it would still undo this statement".into(),
            hint: "It gets the statement as soon as it has caught up. SHOW BACKUP says why it is behind.",
        })
    }

    /// Creates the table `into` with the rows that `table` had at a `moment`.
    pub(crate) async fn restore_table(&self, table: &str, moment: &str, into: &str) -> Result<()> {
        let time = parse_moment(moment)?;
        let settings = self.backup.get().ok_or_else(|| {
            Error::new(Code::NotSupported, "this engine has no continuous backup")
                .with_hint("The setting `backup-to` turns that on, for the moments from then on.")
        })?;
        let head = self.writer.head().await?;
        if head.catalog.get(into).is_some() {
            return Err(Error::new(Code::DuplicateTable, format!("relation \"{into}\" already exists")));
        }
        // The backup must know of every purge so far.
        if !self.await_backup(head.time).await && !self.writer.latest().unshipped_purges.is_empty() {
            return Err(Error::new(Code::Unavailable, "the continuous backup has yet to get a PURGE")
                .with_hint("SHOW BACKUP says why it is behind."));
        }
        let backup = ContinuousBackup::open((settings.open)().await?).await?;
        let TableOfMoment { table: former, mut writes } = backup.table_at(table, time).await?;

        let name = format!("{into}_restoring_{}", wall_clock_ms());
        let create = |catalog: &Catalog| Edit::Create(Item::Table(plain_copy(&former, catalog, &name).into()));
        let created = self.edit_catalog(create).await?;
        let id = TableId(created.catalog.get(&name).expect("it has just been created").id());
        let unfinished = UnfinishedTable { gateway: self.clone(), id, name };
        let mut sequence = 0;
        while let Some((op, rows)) = writes.try_next().await? {
            for rows in rows.pieces(BATCH_WEIGHT) {
                sequence += 1;
                let origin = Origin { producer: format!("restore/{}", id.0), sequence, digest: 0, note: None };
                let batch = Batch {
                    table: id,
                    decoded_by: None,
                    defaults_as_of: None,
                    op,
                    rows,
                    malformed: Vec::new(),
                    origin: Some(origin),
                    fingerprint: None,
                };
                while let Err(error) = self.writer.submit(batch.clone()).await {
                    if !matches!(error.code, Code::Overloaded | Code::Unavailable) {
                        return Err(error);
                    }
                    sleep(RETRY_AFTER).await;
                }
            }
        }
        let rename = |_: &Catalog| Edit::Names(NameEdit::Rename { from: unfinished.name.clone(), to: into.into() });
        self.edit_catalog(rename).await.map(drop)
    }

    /// Commits the edit that `make` gives for the latest catalog.
    async fn edit_catalog(&self, make: impl Fn(&Catalog) -> Edit) -> Result<Position> {
        loop {
            let catalog = self.writer.head().await?.catalog;
            let change = CatalogChange { version: catalog.version(), edits: vec![make(&catalog)] };
            Catalog::clone(&catalog).apply(&change)?;
            if let Some(after) = self.writer.change_catalog(change).await? {
                return Ok(after);
            }
        }
    }
}

/// A new table of the `catalog` that takes the same writes as the `former` one. It has no rules, and none of its rows expire.
fn plain_copy(former: &Table, catalog: &Catalog, name: &str) -> Table {
    // A type may have gained values since.
    let present = |field: &Field| Field { ty: catalog.present_type(field.ty), ..field.clone() };
    Table {
        key: former.key.clone(),
        partition_by: former.partition_by.clone(),
        max_row_bytes: former.max_row_bytes,
        precisions: former.precisions.clone(),
        collations: former.collations.clone(),
        versioning: former.versioning,
        append_only: former.only_grows(),
        ..Table::new(TableId(catalog.next_id()), name, former.fields.iter().map(present).collect())
    }
}

impl Drop for UnfinishedTable {
    fn drop(&mut self) {
        let gateway = self.gateway.clone();
        let name = self.name.clone();
        if gateway.writer.latest().catalog.table(self.id).is_some_and(|table| table.name == name) {
            tokio::spawn(async move {
                if let Err(error) = gateway.edit_catalog(|_| Edit::Drop(name.clone())).await {
                    tracing::warn!("drop the table \"{name}\", which a RESTORE TABLE has left unfinished: {error}");
                }
            });
        }
    }
}
