//! Rows that apply only if some tables are as they were read, and the turn that makes sure that they will be.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange};
use deltaflow_model::{CommitTime, Result, TableId};

use super::{Writer, check_in_time};
use crate::Position;
use crate::flow_control::batcher::Outcome;
use crate::request::{Request, table};
use crate::segment::Write;
use crate::segment::{Claim, Guard};
use crate::tasks::unique_id;

/// Some tables were read at `time` or later.
#[derive(Clone, Debug)]
pub struct Reading {
    pub tables: Vec<TableId>,
    pub time: CommitTime,
}

/// While it lasts, nobody else's rows reach some tables. It ends when it is used or dropped, or when its time is up.
pub struct TableLease {
    writer: Writer,
    /// Until it is used.
    claim: Option<u64>,
}

impl Writer {
    /// Like [`transact`](Self::transact), unless a table of the `reading` has been written to since: that gives `None`.
    /// So may a change of sequencer.
    pub async fn transact_if(
        &self,
        writes: Vec<Write>,
        Reading { tables, time }: Reading,
        mut lease: Option<TableLease>,
    ) -> Result<Option<CommitTime>> {
        let ends = lease.as_ref().and_then(|lease| lease.claim);
        let stamp = self.all_or_nothing(writes, Some(Guard { tables, since: time, ends })).await?;
        lease.iter_mut().for_each(|lease| lease.claim = None);
        Ok(stamp)
    }

    /// Applies `change` and then `writes`, or neither, and returns the position after both. `changed` is the catalog that
    /// the change leads to. `None`: the catalog's version has moved on, or a table of the `reading` has been written to.
    ///
    /// The rows' stamp is one millisecond after the change, and no writer's head is ever between the two. See
    /// `journal/definitions-and-rows-commit-together.md`.
    pub async fn transact_with_change(
        &self,
        change: CatalogChange,
        changed: &Catalog,
        writes: Vec<Write>,
        reading: Option<Reading>,
        mut lease: Option<TableLease>,
    ) -> Result<Option<Position>> {
        let tables = writes.iter().map(|&(id, ..)| table(changed, id).cloned()).collect::<Result<Vec<_>>>()?;
        let mut guard = Guard { ends: lease.as_ref().and_then(|lease| lease.claim), ..Guard::default() };
        if let Some(reading) = reading {
            guard.tables = reading.tables;
            guard.since = reading.time;
        }
        let request = Request::Mixed { change: Arc::new(change), writes: writes.clone(), guard };
        let Outcome::Applied { stamp, position, .. } = self.ask(request).await? else { return Ok(None) };
        lease.iter_mut().for_each(|lease| lease.claim = None);
        check_in_time(&tables, &writes, stamp.judged_at).map(|()| Some(position))
    }

    /// Waits for the turns that others have asked for. Every write before this one's is then at the head of the log.
    pub async fn lease_tables(&self, tables: Vec<TableId>, length: Duration) -> Result<TableLease> {
        let id = unique_id();
        self.ask(Request::Claim(Claim { id, tables, length })).await?;
        Ok(TableLease { writer: self.clone(), claim: Some(id) })
    }
}

impl Drop for TableLease {
    fn drop(&mut self) {
        if self.claim.is_some() {
            let (writer, guard) = (self.writer.clone(), Guard { ends: self.claim, ..Guard::default() });
            // If this fails, the turn lapses.
            tokio::spawn(async move { writer.all_or_nothing(Vec::new(), Some(guard)).await });
        }
    }
}
