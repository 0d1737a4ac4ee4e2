//! Chooses how the workers are to follow a purge, and tells its author about rows that it has kept because its condition
//! was too costly for them.
//!
//! Invariant: neither needs a worker, and the choice affects no view's rows.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Edit, Purge, PurgeMethod, View};
use deltaflow_log::TICK;
use deltaflow_model::{Code, Error, Op, Result};
use tokio::time::timeout;

use super::{SqlNotice, SqlSession};
use crate::Gateway;
use crate::offload::offload_untrusted;

/// The longest that the answer waits for the check. That is well within the timeouts of the usual clients.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that a rebuild waits for the log's base. Without it, the workers only take longer.
const BASE_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_EVERY: Duration = Duration::from_millis(20);
/// This many ticks, each at least a [`TICK`] after the last, must lack a shard. That gives a sequencer that has
/// just started or stalled a second to hear of it.
const CONFIRMING_TICKS: u64 = 15;

impl Gateway {
    /// The cheapest method for `purge` that would help even if its rows are what holds up a view or the workers.
    pub(super) async fn least_purge_method(&self, purge: &Purge) -> Result<PurgeMethod> {
        let mut method = purge.method();
        if method == PurgeMethod::Rebuild {
            return Ok(method);
        }
        let head = self.writer.head().await?;
        let is_reader = |view: &&Arc<View>| {
            let tables = head.catalog.tables_read_by(view);
            head.catalog.is_running(view.id) && tables.iter().any(|table| table.id == purge.table.id)
        };
        let readers = head.catalog.materialized_views().filter(is_reader).map(|view| view.id).collect();
        let checks = async {
            if !self.lagging_views(readers, head.time).await.is_empty() {
                method = PurgeMethod::Revise;
            }
            while !self.replicas.is_ready() {
                tokio::time::sleep(POLL_EVERY).await;
            }
            Ok(method)
        };
        if let Ok(method) = self.replicas.while_ready(checks).await {
            return Ok(method);
        }
        // That this gateway hears no replica says little. The sequencer knows which of them follow the log.
        let mut next = self.writer.head().await?.next;
        let mut confirmed = 0;
        while confirmed < CONFIRMING_TICKS {
            self.writer.wait_until_ticking().await?;
            tokio::time::sleep(TICK).await;
            confirmed += u64::from(std::mem::replace(&mut next, self.writer.latest().next) < next);
            if self.are_shards_at_work() {
                return self.check_not_cut_off().await.map(|()| PurgeMethod::Revise);
            }
        }
        tracing::warn!("a shard has no working replica, so a PURGE of \"{}\" rebuilds the workers", purge.table.name);
        Ok(PurgeMethod::Rebuild)
    }

    /// If `edits` rebuild the workers, the edit that has them start from recent tables. While no replica is ready they keep
    /// their former base, since subscribers will resume from when the views stopped.
    pub(super) async fn base_of_rebuild(&self, edits: &[Edit]) -> Option<Edit> {
        let rebuilds = |edit: &Edit| match edit {
            Edit::Purge(purge) => purge.method() == PurgeMethod::Rebuild,
            _ => matches!(edit, Edit::Reload(_)),
        };
        if !(edits.iter().any(rebuilds) && self.replicas.is_ready()) {
            return None;
        }
        timeout(BASE_TIMEOUT, Box::pin(self.writer.base_tick())).await.ok()?.ok().map(Edit::RestartFrom)
    }
}

/// The purge that these `edits` make, if they make one.
pub(super) fn purge_among(edits: &[Edit]) -> Option<&Arc<Purge>> {
    // A purge is the last edit of its statement, and no statement may follow it.
    if let Edit::Purge(purge) = edits.last()? { Some(purge) } else { None }
}

/// A purge removes only committed rows, so it would neither see its transaction's other statements nor be seen by them.
pub(super) fn purge_in_transaction() -> Error {
    Error::new(Code::NotSupported, "PURGE cannot run inside a transaction").with_hint("Send it by itself.")
}

impl SqlSession {
    /// The warning that a committed `purge` deserves, if any. `before` is the catalog that it was bound by.
    pub(super) async fn purge_notice(&self, purge: &Arc<Purge>, before: &Arc<Catalog>) -> Option<SqlNotice> {
        if !purge.may_be_too_costly() {
            return None;
        }
        let (verb, hint) = match timeout(CHECK_TIMEOUT, self.has_too_costly_row(purge, before)).await {
            Ok(Ok(false)) => return None,
            Ok(Ok(true)) => ("has kept", "Purge them with a cheaper condition, such as one on their length."),
            _ => (
                "may have kept",
                "Not every row could be checked. Try the condition in a SELECT, which finds or fails on any such row.",
            ),
        };
        let message = format!("PURGE {verb} rows of \"{}\" for which its condition is too costly", purge.table.name);
        Some(SqlNotice { message, hint })
    }

    /// Reads the table from the log, up to the first such row. A row that was replaced or deleted lately may count too.
    async fn has_too_costly_row(&self, purge: &Arc<Purge>, before: &Arc<Catalog>) -> Result<bool> {
        let mut replay = self.gateway.writer.replay(vec![purge.table.id]).await?;
        let until = self.gateway.writer.head().await?.time;
        while let Some(batches) = replay.next(until, before).await? {
            let purge = purge.clone();
            let check = move || batches.iter().any(|(_, op, rows)| *op != Op::Delete && purge.is_too_costly_for(rows));
            if offload_untrusted(check).await {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
