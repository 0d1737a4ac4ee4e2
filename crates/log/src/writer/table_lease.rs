//! Optimistic transactions, whose rows apply only if the tables that they read are unchanged, and table leases, which
//! keep tables unchanged.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Item};
use deltaflow_model::{ADMISSION_WINDOW, CommitTime, Result, TableId};
use tokio::time::Instant;

use super::{Batch, Receipt, Writer, check_in_time};
use crate::Position;
use crate::flow_control::batcher::Outcome;
use crate::request::{Request, table};
use crate::segment::Write;
use crate::segment::{Claim, Guard};
use crate::tasks::unique_id;

/// What a transaction has read.
#[derive(Clone, Debug)]
pub struct Reading {
    /// The tables that were read.
    pub tables: Vec<TableId>,
    /// The time of the earliest read. A write with a later stamp is a conflict.
    pub time: CommitTime,
    /// The stamps that are a conflict even if nobody writes, because rows come and go as time passes.
    pub expires: Option<ReadingExpiry>,
}

/// The stamps at which the passing of time may have made a [`Reading`] untrue.
#[derive(Clone, Copy, Debug)]
pub enum ReadingExpiry {
    /// This one and all later ones.
    From(CommitTime),
    /// All but this one, which the sequencer gives the transaction if that arrives in time.
    UnlessAt(CommitTime),
}

impl ReadingExpiry {
    /// The first stamp that is too late.
    pub fn deadline(self) -> CommitTime {
        match self {
            Self::From(time) => time,
            Self::UnlessAt(stamp) => stamp.next(),
        }
    }
}

impl Reading {
    /// The guard of rows that depend on this reading, and with which the lease of the claim `ends` is given up.
    fn into_guard(self, ends: Option<u64>) -> Guard {
        let expires = self.expires.map(ReadingExpiry::deadline);
        Guard { not_before: self.stamp(), tables: self.tables, since: self.time, ends, expires, ..Guard::default() }
    }

    /// The only stamp at which the reading holds, if there is just one.
    fn stamp(&self) -> Option<CommitTime> {
        if let Some(ReadingExpiry::UnlessAt(stamp)) = self.expires { Some(stamp) } else { None }
    }
}

/// What a transaction takes for granted, besides its reads and the definitions that it names.
#[derive(Default)]
pub struct Premises {
    /// The commit time as of which the rows were computed, and when that was read. If the commit time has leapt since, the
    /// transaction fails with `Conflict`.
    pub as_of: Option<(CommitTime, Instant)>,
    /// The names whose use by a table or a view would outdate the reading.
    pub free_names: Vec<String>,
    /// The version of the catalog, if any other would outdate the reading.
    pub catalog_version: Option<u64>,
}

/// A lease that keeps other writers' rows out of some tables. It ends when it is used or dropped, or when it expires.
pub struct TableLease {
    writer: Writer,
    /// The id of the lease's claim, or `None` once the lease has been used.
    claim: Option<u64>,
}

/// Why a change to the catalog and its rows were not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotApplied {
    /// Another change to the catalog came first. The transaction keeps its lease.
    LostRace,
    /// A table that was read has been written to.
    Conflict,
}

impl Writer {
    /// Like [`transact`](Self::transact), but returns `None` and applies nothing if a table has been written to since
    /// it was read, or if one of the definitions that the transaction is `bound_to` is no longer in force. With a
    /// `reading`, a change of sequencer may also give `None`.
    pub async fn transact_if(
        &self,
        writes: Vec<Write>,
        bound_to: Vec<Item>,
        reading: Option<Reading>,
        lease: Option<TableLease>,
    ) -> Result<Option<CommitTime>> {
        self.transact_given(writes, bound_to, reading, lease, Premises::default()).await
    }

    /// Like [`Self::transact_if`], with further premises.
    pub async fn transact_given(
        &self,
        writes: Vec<Write>,
        bound_to: Vec<Item>,
        reading: Option<Reading>,
        mut lease: Option<TableLease>,
        Premises { as_of, free_names, catalog_version }: Premises,
    ) -> Result<Option<CommitTime>> {
        self.approach_stamp(reading.as_ref()).await;
        let ends = lease.as_ref().and_then(|lease| lease.claim);
        let guard = reading.map(|reading| Guard { free_names, catalog_version, ..reading.into_guard(ends) });
        let guard = guard.or_else(|| ends.map(|_| Guard { ends, ..Guard::default() }));
        let stamp = self.all_or_nothing(writes, bound_to, guard, as_of).await?;
        // Rows that are outdated may not have reached the sequencer, so their lease is left to be ended when it is dropped.
        lease.iter_mut().filter(|_| stamp.is_some()).for_each(|lease| lease.claim = None);
        Ok(stamp)
    }

    /// Like [`submit`](Self::submit), but fails with `Conflict` if a table has been written to since it was read.
    pub async fn submit_if(&self, batch: Batch, reading: Reading, mut lease: Option<TableLease>) -> Result<Receipt> {
        let ends = lease.as_ref().and_then(|lease| lease.claim);
        let guard = reading.into_guard(ends);
        let receipt = self.submit_guarded(batch, Some(guard)).await?;
        lease.iter_mut().for_each(|lease| lease.claim = None);
        Ok(receipt)
    }

    /// Applies `change` and then `writes`, or neither, and returns the position after both. `changed` is the catalog
    /// that the change leads to. If `writes` copy the rows of a table that `change` creates anew, `arrivals` are the
    /// writes without those copies. Only they can be late or early.
    ///
    /// The rows' stamp is one millisecond after the change, and no writer's head is ever between the two. See
    /// `journal/definitions-and-rows-commit-together.md`.
    pub async fn transact_with_change(
        &self,
        change: CatalogChange,
        changed: &Catalog,
        writes: Vec<Write>,
        arrivals: Option<Vec<Write>>,
        reading: Option<Reading>,
        lease: &mut Option<TableLease>,
    ) -> Result<Result<Position, NotApplied>> {
        self.approach_stamp(reading.as_ref()).await;
        let judged = arrivals.as_ref().unwrap_or(&writes).clone();
        let tables = judged.iter().map(|&(id, ..)| table(changed, id).cloned()).collect::<Result<Vec<_>>>()?;
        let ends = lease.as_ref().and_then(|lease| lease.claim);
        let guard = reading.map_or(Guard { ends, ..Guard::default() }, |reading| reading.into_guard(ends));
        let request = Request::Mixed { change: Arc::new(change), writes, arrivals, guard };
        match self.ask(request).await? {
            Outcome::Applied { stamp, position, .. } => {
                lease.iter_mut().for_each(|lease| lease.claim = None);
                check_in_time(&tables, &judged, stamp.judged_at, &position).map(|()| Ok(position))
            }
            Outcome::Outdated => Ok(Err(NotApplied::LostRace)),
            Outcome::Conflict => Ok(Err(NotApplied::Conflict)),
        }
    }

    /// Takes a lease on `tables` for at most `length`, after any earlier leases on them have ended. When this returns,
    /// the head of the log includes every write that precedes the lease.
    pub async fn lease_tables(&self, tables: Vec<TableId>, length: Duration) -> Result<TableLease> {
        let id = unique_id();
        self.ask(Request::Claim(Claim { id, tables, length })).await?;
        Ok(TableLease { writer: self.clone(), claim: Some(id) })
    }

    /// Waits until a segment could wait for the stamp that `reading` needs, without growing too old to be admitted.
    async fn approach_stamp(&self, reading: Option<&Reading>) {
        if let Some(stamp) = reading.and_then(Reading::stamp) {
            tokio::time::sleep(stamp.since(self.latest().time).saturating_sub(ADMISSION_WINDOW * 4 / 5)).await;
        }
    }
}

impl Drop for TableLease {
    fn drop(&mut self) {
        if self.claim.is_some() {
            let writer = self.writer.clone();
            let guard = Guard { ends: self.claim, ..Guard::default() };
            // If this request fails, the lease expires by itself.
            tokio::spawn(async move { writer.all_or_nothing(Vec::new(), Vec::new(), Some(guard), None).await });
        }
    }
}
