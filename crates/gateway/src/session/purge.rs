//! Tells the author of a purge about rows that it has kept because its condition was too costly for them.
//!
//! Invariant: the check comes after the commit and needs no worker, so it never holds up the purge itself.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Purge};
use deltaflow_model::{Op, Result};
use tokio::time::timeout;

use super::{SqlNotice, SqlSession};
use crate::offload::offload_untrusted;

/// The longest that the answer waits for the check. That is well within the timeouts of the usual clients.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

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
